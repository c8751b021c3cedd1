// Package update applies RFC 2136 updates and general transactions to the cluster, atomically and
// linearizably. It divides an update into stripes, checks the credential, and gives the mutations to
// package transaction.
//
// The shards' leaders evaluate most updates (evaluate.go). An update that needs a signature, or that gives a split point
// its first or last child in a shard, is evaluated by the front end and committed as a conditional transaction (front_end.go).
//
// # Splits
//
// A leader refuses to change an oversized stripe. The writer then splits the stripe in a transaction, and tries again. The refusal also
// keeps other updates from changing the value that the split is based on. A child that is still too large is split in the same transaction.
// If a child's shard is unavailable, the writer changes the stripe as it is, and a later update splits it. Three rules keep a split
// invisible to clients:
//
//   - The child's shard may have a lower log index than the parent's. The top 8 bits of a version's index therefore count the split records
//     above the stripe, so that no version decreases.
//   - Lookups of a child must also read a split point that has a wildcard, a DNAME record or a zone cut, so the split record has a flag for
//     that. If the split point gains such a record later, the flag is first published in the catalog. After 8,192 such flags, every split
//     record of the zone counts as flagged until the zone is imported again or rebuilt.
//   - A resent message goes to the child's shard, which has no receipt of its first copy. The split record therefore holds the latest
//     expiry among the receipts of the parent's shard, and a message that expires no later is looked up there too.
//
// # Conditions on absent stripes
//
// An absent stripe has no log index, so a deletion would make an earlier condition on it true again. Each name therefore has a use count:
// the number of updates that have changed the zone on the condition that its stripe is absent. The HTTP API shows it as the version
// 0.COUNT. The count is a key in the shard of the stripe, and stays until the zone is deleted. After a split, the counts at the stripes
// above are added to it.
//
// The leader increments the count in the log entry of the change. If the update names several stripes or several such names, or lies below
// a split record, the front end reads the counts and increments them in a transaction. The keys differ in each import, so each shard also
// lists the names that have a count. An import that replaces the zone reads these lists, and gives each name a count that it has never had.
package update
