# N159: the fault of N51 recurred once for each shard of a failed group

**Found by** the independent check of the fix of [N51](bug-N51-locks-without-a-status-shard.md).

**Cause.** A front end remembered failures by shard, and a group has many.

**Fix.** While any shard is known to fail, and for up to 30 s after the last failed write or probe, every transaction first reads from its home shard.

**What remains.** That of N51, which can recur after 30 s without a failure at that front end.

**Cost.** In that period each transaction takes one more round of reads.

**Test.** `TestTransactionProbesItsHomeShardAfterAnotherHasFailed`.
