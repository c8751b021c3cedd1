# J31: updates paused for 7 s without a known cause

**Found by** the review of the journal. **It is open. It has not been reproduced on the present code.**

**Symptom.** One benchmark run of an early build acknowledged no update for 7 s, with no election and almost no syncs. Four reruns did not.

**Suspected cause.** A stall of the disk that all servers of that run shared. No write can be acknowledged without three syncs, so that would be no fault of the cluster.

**Tests.** `TestKnownBugJ31UpdatesPauseWithoutAFault` looks for the symptom, and has never failed.
`TestStallOfEveryDiskPausesWritesOnlyWhileItLasts` stalls every disk for 7 s and for 20 s. The writes resume within a second of the end.
