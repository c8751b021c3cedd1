// Package childcount decides whether a split point has children, which are stripes in other shards. A split point
// without records exists only while it has one. The package performs no I/O.
//
// One count in the split point's stripe would serialize all creations below it, so the count has three levels:
//
//  1. A shard counter is the number of existing children in one shard, and is stored in that shard.
//  2. The total counter is the number of shard counters that are not zero.
//  3. The split point's stripe is marked childless while the total is zero. Lookups read only this.
//
// A counter of zero has no value, except that a shard counter which has returned to zero stays. If the split record is lost, it proves to
// the repair that the children were stored in this shard, and have been deleted.
//
// While a shard counter stays above zero, the shard's leader changes it in the log
// entry that creates or deletes the child, so an update costs no further round. A change from or to zero is a
// transaction with the next level, which [Zone.Propagate] computes. If it changes whether the split point exists,
// the same rule applies to the split point as a child of its parent.
//
// Transactions do not exclude each other on a counter that stays above zero. Each holds a shared lock and reserves
// its delta, which is granted only if the counter stays positive whichever of them commit (escrow locking). A change
// from or to zero takes an exclusive lock, and so waits for their outcomes.
package childcount
