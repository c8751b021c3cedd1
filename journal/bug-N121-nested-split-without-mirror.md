# N121: a split point that was created together with its parent got no mirrors

**Found by** the independent check of the core. During an outage of the group of `eu.cloud.example.`, a restarted gateway failed every name below it.

**Cause.** One transaction splits several levels, but `splitStripes` reported only the top one for the catalog's list.

**Fix.** It reports every part with a marker, parents first.

**What remains.** If the front end crashes between the split and the catalog command, the split point still gets no mirrors until its zone is rebuilt.

**Cost.** One catalog command for each new split point, up to the limit of 64. A deep chain, as in a reverse zone of IPv6, uses up that list sooner.

**Test.** `TestSplitPointsOfOneSplitAllGetMirrors`.
