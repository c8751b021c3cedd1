# N300: `node replace` and `shard recover` each required the other

**Found by** the independent check of the fix of N265, as a lead that a test confirmed.

**Symptom.** An interrupted recovery had restarted the metadata group on three servers. The fourth was still frozen, and the fifth, a replacement, was lost.
`node replace --accept-data-loss` failed with "run `stripedns shard recover`", which needed a running server in the failure domain of the lost one.

**Cause.** The group had a quorum, so `node replace` tried to append to its log, which the recovery had not restarted yet.

**Fix.** With `--accept-data-loss`, `node replace` first restarts that log, as the repeated recovery would have done.

**Cost.** In that state the command waits for the publications to the lost data shards to time out.

**Test.** `TestReplacementIsReplacedAfterAnInterruptedRecovery` in `test/storage`.
