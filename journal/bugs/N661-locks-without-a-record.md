# N661: a crash left locks that no sweep released, and cells failed those names without the core

**Found by** a tester of recorded histories.

**How it showed.** A server was killed during updates of two names. When the core stopped 30 s later, both cells failed up to 16 of 120 names.

**Cause.** A small transaction listed the keys of its other shards only in its status record. The first round is parallel, so a lock could be stored while that record was lost.
The sweep lists only records, so the lock stayed until a request met it.

**Fix.** Every part of a transaction has a participant record, in the log entry of its locks, as those of large transactions and of prerequisites already had. The format is unchanged.

**Rejected.** A leader could list the locked keys of its shard. After an election or a restart it holds only fragments, so it would have to read the whole shard from its group, or keep an index on disk,
which is what the records are.

**What remains.** A lock that an earlier release has abandoned is still released only by a request that meets it in the core.

**Cost.** One more stored value and its deletion for each further shard of a small transaction. The numbers of rounds and of log entries are unchanged.

**Test.** `TestSweepReleasesALockWithoutAStatusRecord`. The simulator's probes no longer release the locks that they meet. A failed probe starts the servers' sweeps instead, which find only what has a record.
