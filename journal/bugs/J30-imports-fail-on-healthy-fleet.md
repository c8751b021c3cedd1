# J30: imports failed although every server was up

**Found by** the review of the journal. **It does not reproduce at a smaller scale. It stays open, because no change is known to have fixed it, and 1,000 servers have not run again.**

**Symptom.** 1,000 servers on 26 cores lost their leaders with the default timers, and an import of 1,200 shards on 5 servers timed out. Each was seen once.

**Suspected cause.** A publication is a synced write on every replica, and wakes all groups at once. The election timeout grows with a server's own scheduling delay, but not with its leader's.

**Attempts to reproduce it.** Each cluster ran on 3 cores with the default timers, and imported three zones of 20,000 names. Every import succeeded, so no fix could be tried.

| Servers | Shards | Duration of an import |
| --- | --- | --- |
| 5 | 1,200 | 2 to 3 s |
| 115, which is as many per core as failed | 230 | 1 to 3 s |
| 190 | 380 | 9 to 16 s |
| 115 | 2,000 | 11 to 20 s |

**Test.** `TestKnownBugJ30ImportIntoAFleetWithoutCPUTime` imports into 155 servers. It has passed in both of its runs, one of them with syncs of 200 ms.
