# N308: without a surviving member, a restarted substitute still blocked a drain

**Found by** the independent check of the fix of [N292](N292-restarted-substitute-blocks-a-drain.md).

**Symptom.** All five machines of a group were gone. A substitute stalled in the first restart, and the repeated command chose another. No drain to the first ever ended.

**Cause.** No survivor showed the first run's epoch to the second, so both used the same one. A replica yields only to a later epoch.

**Fix.** When the controller has just seen a group serve without the receiver of a move, the receiver gives up a replica that has that epoch with other servers and has not served.
Only two recoveries can produce such a pair.

**Cost.** None.

**Test.** `TestRestartedReplicaOfAnAbandonedRecoveryAcceptsAMove` fails without the fix. The finder's script passes.
