# N159: the fault of N51 recurred once for each shard of a failed group

**Found by** the independent check of the fix of [N51](N51-locks-without-a-status-shard.md).

**Cause.** A front end remembered failures by shard, and a group has many.

**Fix.** At first, every transaction read from its home shard for 30 s after a failure. The final fix of N51 makes that read unconditional.

**Cost.** That of N51.

**Test.** `TestFirstTransactionTakesNoLockWhileItsHomeShardFails`.
