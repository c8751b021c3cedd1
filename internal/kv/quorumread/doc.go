// Package quorumread implements linearizable quorum reads as a deterministic state machine.
//
// A Reader performs no I/O, reads no clock and starts no goroutine. Time, the network and routing are its
// inputs, so the simulator runs it unchanged.
//
// # Safety
//
// A lookup needs replies from kv.Quorum members, all requested after the lookup started. Package coreread says what they mean, and
// decide.go carries that out. No leader takes part, and timers affect only latency.
//
// Two further rules let the reads of one answer share a round trip. A hint names the dependent keys before the quorum is
// complete (hint.go), and a stable index shows that a value was already there when the lookup began (stable.go).
//
// # Relays
//
// In a large fleet a front end sends to each server so rarely that a direct read costs six datagrams of its
// own. It can instead pass the read to the member in its own failure domain, the relay, which performs the
// quorum read and returns the value. forward.go is the front end's side, and relay.go the relay's.
// A member has few partners, so its datagrams to them are shared
// by many reads, and only those cross domains. The relay's read starts after the request has arrived, so it
// lies within the front end's lookup, and the result is linearizable for the same reason. At both hops a
// lookup may share a read only until that read is sent.
//
// # Combiners
//
// The relay of a popular key would get a datagram from every front end of its domain for almost every lookup. So each
// Reader has a budget of datagrams per group, which hedges and retransmissions use too. Beyond it the group is hot,
// and its reads go to one of a few combiners, which merge them and ask the relay at a paced rate (combine.go). A
// combiner is one more hop that shares only unsent reads, so the result is still linearizable. It lies in the front end's
// row and the relay's column of a grid (grid.go). A very large fleet can therefore pass every read through one, and each
// server then exchanges datagrams with few others.
//
// # Cells
//
// A server of a cell reads the cell's own groups, under the rule of package cellread (cell.go). A lookup that the rule does not answer,
// mostly because its key is pending, is deferred: its key is read in the core and again in the cell, and the first result counts (deferral.go).
// The reads of a group that is late or has no quorum go to the same shard's group in a trusted cell first (neighbor.go).
//
// # Latency
//
// A Reader measures the round trip, the loss and the silence of each server and failure domain (health.go), and
// asks the members with the lowest expected delay (choice.go). When a response is late it asks further members
// and retransmits (send.go), unless all servers are as late (queueing.go). A window tells its caller to admit fewer queries while the
// network or the members are overloaded (congestion.go).
//
// # Replies
//
// A member replies with a fragment, a full copy, a tombstone or nothing. It adds the log index that it has applied (AsOf), its catalog
// version, and its epoch, which counts the replacements of the shard's members.
//
//   - If three replies hold one version, the value is decoded and its checksum verified.
//   - If they differ and the highest AsOf has a full copy or a tombstone, that reply is written back until three members hold it. Replies
//     to other reads can show that they do already (applied.go).
//   - If the highest AsOf has nothing and no reply has a value, the key is absent.
//   - If they differ in another way, the read is repeated, because a member keeps a bare fragment only once all have applied the change. If
//     they still differ, or the checksum fails, it asks all five, answers from three that agree, and reports the damaged member.
//   - A reply with an unknown epoch counts as lost, and the read starts again with the new group.
//   - If the shard has lost records of the zone, the read fails, because the key may be lost or outdated.
//
// An absent key has no version to compare with a stable index, so each member reports the highest index at which it may have deleted the
// key. That is the version of its tombstone, or else the highest version among the tombstones that it has dropped in the same small range
// of keys. After a restart, a catch-up or a rebuild it is the member's applied index at that time. The highest report counts.
//
// # Late relays
//
// A front end whose relay is late or refuses asks a second member to relay, and then reads directly. It skips a second relay at another
// site, because a direct read is then faster.
//
// With two members out, every attempt needs the same three members, and further attempts would only keep an overloaded one overloaded. The
// relay then sends StatusPending, and the front end waits. A relay that three members do not answer is instead cut off. It tells the front
// end to ask elsewhere, but continues the read, and its result is still accepted.
//
// If a combiner is silent or cut off, the front end asks those of two other domains. It reads directly only if all three are silent, and
// then only within its budget. The catalog, and values above maxSplitValueSize, are always read directly (large_deferral.go).
//
// # Limits under overload
//
//   - MaxLookups bounds the unfinished lookups, and so the memory. Further lookups are shed.
//   - The groups that have three silent members share maxLookupsForSilentGroups. Beyond that their lookups fail at once, except for one
//     read of each shard.
//   - shardWindow bounds the reads in flight for one shard, so that a flooded or failed shard does not displace the others. A further read
//     waits for up to maxQueueDelay, and is then shed.
//   - The large replies that unfinished reads hold are limited in bytes, and each group has a reserve (large.go).
//   - A read is shed if no quorum avoids the members whose streams have long queues.
//   - A member drops requests that are too old, and those of a front end that exceeds its share of a standing queue (package readserver).
package quorumread
