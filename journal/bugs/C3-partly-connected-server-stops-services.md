# C3: one partly connected server stopped serials, transfers and the renewal

**Found by** the independent check of format 2.

**How it showed.** The leader of the metadata group received no UDP, or could not reach another group. No serial came, AXFR failed and signatures expired.

**Cause.** The services ran on that leader, and its leadership needs only TCP within one group.

**Fix.** The work on format 3 runs each service on the member with the fewest stalled subjects, and lets followers sweep too; see
[where background services run](../background-services.md). The original steps were repeated on real processes for a leader without UDP, a leader
without the other group, a sweeper without UDP and a follower of a secondary zone. All passed.

**Cost.** The members of the metadata group exchange the states of their services.

**Tests.** `TestSerialsContinueBesidePartlyConnectedServers` and `TestDrainContinuesBesideAPartlyConnectedController`.
