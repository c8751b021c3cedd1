# N607: after `shard recover`, a restarted cell server never filled an idle shard

**Found by** a tester of the cells.

**How it showed.** Long after a recovery and its repair, the servers of a cell restarted while the recovered shards got no write. After 90 s they served none of them. An update in each shard ended that.

**Cause.** A member starts without the shard's `DamagedAt`, and learns it only from a leader's message. The leader ignored reports with another value, and had nothing to send to a member whose previous start was current.

**Fix.** Such a report makes the leader forget the member's start, so it repeats its first, empty invalidation until the member reports under the present log.

**Cost.** None.

**Tests.** `TestRestartedCellFillsAnIdleRecoveredShard` in the simulator, and the end of `TestRecoveryBesideRunningCells` in `test/cells`.
