// Package cellfill copies a shard to a member of a cell that is empty or has missed entries. It performs no I/O.
//
// The member first joins the stream of values at some stable entry, the base. It then needs only the keys whose last write is at or
// below the base, so a source may change while it is scanned, and needs no snapshot. A key that the source has since overwritten is
// missing until the stream delivers that write. The member is therefore complete once its stream has passed every source.
//
// A member that was exact at some index keeps its table, and makes a partial fill. That first reads the keys that were deleted since then
// from any trusted server (deletions.go), and then scans only for the values that were written since then.
//
// The members in the same slot of the home group and of the other cells have the same fragments. Any three other members of
// one group have enough to decode them. A foreign cell, which is one of another realm, is not trusted: see digest.go.
//
// # Sources
//
// The member asks all possible sources at once, and takes the first of these that can serve (search.go):
//
//   - The member in the same slot of a cell in its trust group.
//   - Three other members of its own group, unless they are the only ones and serve lookups.
//   - The member in the same slot of any other cell, unless the shard is so small that its digest would save the core little.
//   - The home member in the same slot.
//   - Three other members of its own group, or else of the home group.
//
// Cells that start together therefore each copy a few shards from the core, and the rest from each other. After a mismatch of a digest,
// which the deletion of a zone can also cause, the member discards the copy and uses a trusted source. A server without lookups fills at
// full speed, and one with lookups slows down as its pages wait in queues, unless its group has no quorum (pacer.go).
package cellfill
