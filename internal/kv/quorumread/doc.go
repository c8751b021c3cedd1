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
package quorumread
