# N288: between distant sites, `zone sign` and `zone rebuild` never finished

**Found by** the independent check of the core. It is a regression from the fix of [W3](W3-rebuild-holds-updates.md), which no release has.

**How it showed.** With a round trip of 170 ms and six updates a second, the command failed after 6 minutes with "16 attempts to apply the last updates took too long".

**Cause.** An update ends the freeze of the last step after 2 s. At 170 ms, publishing the freeze took 1.7 s, reading the last changes 2.0 s and writing them 1.0 s,
so an update ended every freeze.

**Fix.** The command measures the shortest time that a freeze took to publish, which does not depend on the number of changes. If that is 500 ms or more, the fourth
freeze and each later one is extended: an update ends it only after 2 s without a renewal of the lease. A lower latency gets proportionally more ordinary attempts,
and one below 100 ms gets no extended freeze. The command ends an extended freeze itself if the step fails. With a high latency it also stops catching up once a round
is as short as that latency allows. `Staging.IsExtended` is a new field of storage format 3.

Two further changes keep the 2 s without a renewal from ending a live command:

- The renewals of a lease overlap. In sequence, each took four round trips and sometimes a compaction of the log, besides the interval of 500 ms.
- At storage format 3, an update that sees no renewal ends the freeze of a rebuild and keeps its lease, so a paused command continues.

**Cost.** Updates that arrive early in an extended freeze get SERVFAIL, which W3 records. Each row is one run on real processes, with five clients that each send
one update at a time.

| Cluster | Command | Duration | Failed updates |
| --- | --- | --- | --- |
| One site | `zone sign` | 4 s | 0 of 242 |
| 90 ms | `zone sign` | 48 s | 0 of 421 |
| 120 ms, with transfers | `zone sign` | 57 s | 4 of 621 |
| 170 ms | `zone sign` | 71 s | 5 of 412 |
| 170 ms | `zone rebuild` | 63 s | 5 of 393 |
| 250 ms | `zone sign` | 99 s | 14 of 442 |
| 250 ms, previous release | `zone sign` | 49 s | 10 of 218 |
| Syncs of 400 ms | `zone sign` | 21 s | 0 of 160 |
| Syncs of 800 ms | `zone sign` | 68 s | 11 of 191 |

At 250 ms, 4 of those 14 updates failed in the ordinary freezes. After SIGSTOP in an extended freeze at 170 ms, an update succeeded within 3.6 s, and the command
finished after SIGCONT. After SIGKILL at 250 ms, one succeeded within 4.5 s.

**Tests.** `TestRebuildOfABusyZoneFinishesWithAHighLatency`, `TestRebuildWithALowLatencyFailsNoUpdate`, `TestRebuildEndsItsExtendedFreezeBetweenAttempts` and
`TestUpdateEndsTheFreezeOfAPausedRebuildAndKeepsItsLease`.
