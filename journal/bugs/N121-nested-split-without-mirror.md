# N121: a split point that was created together with its parent got no mirrors

**Found by** the independent check of the core. During an outage of the group of `eu.cloud.example.`, a restarted gateway failed every name below it.

**Cause.** One transaction splits several levels, but `splitStripes` reported only the top one for the catalog's list.

**Fix.** It reports every part with a marker, parents first.

**What remains.** If the front end crashes between the split and the catalog command, the split point still gets no mirrors until its zone is rebuilt.

**Failed attempt at the remainder.** The catalog command came before the split. The background service can then write the mirrors of the unsplit stripe, and the split does not
update them, because the leader completes its value. In the test below, a usable mirror kept the 3,244 bytes of the old stripe while the primary had 19. That would give outdated
answers in an outage, so the change was left out. A later repair needs a list of the markers, which only a scan of the zone or the sequencer's journal has.

**Cost.** One catalog command for each new split point, up to the limit of 64. A deep chain, as in a reverse zone of IPv6, uses up that list sooner.

**Tests.** `TestSplitPointsOfOneSplitAllGetMirrors`. `TestKnownBugN121SplitPointOfACrashedFrontEndHasNoMirrors` shows the remainder, and is expected to fail.
