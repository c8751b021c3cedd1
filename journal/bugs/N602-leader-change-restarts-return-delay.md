# N602: each change of the metadata leader restarted a cell's return delay

**Found by** a tester of outages.

**How it showed.** A cell with a delay of 32 s was still revoked after 160 s with an intact link, while the preferred leader of the metadata group restarted every 26 s.

**Cause.** Only the revoker measured for how long a suspended group had been heard. A standby cleared that state.

**Fix.** The standbys measure it too. From format 5 on, the members of the metadata group also send each other their times, and each keeps the longest, so a restarted member continues the delay.
A time in the catalog was rejected: it needs wall clocks that agree, and a write at each interruption. Only a restart of all five members at once starts the delay again.

**Failed attempt.** Adopting every longer time returned the cell after 27 s in place of 32 s on real processes, because each adoption gained a part of a tick. A member now adopts only a time that is 0.7 s longer
(`TestSharedRecoveriesDoNotShortenTheDelay`).

**Cost.** While the catalog lists a failure, each member sends the four others a message every 0.7 s.

**Tests.** `TestReturnDelayOutlastsChangesOfTheRevoker` and `TestReturnDelayOutlastsARollingRestartOfTheCore` in `internal/kv/celllease`.
