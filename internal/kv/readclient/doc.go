// Package readclient runs quorum reads over the network.
//
// The cost of a lookup is set by its datagrams and by the wake-ups that they cause, so a ReadLoop is built to
// save both. One goroutine handles everything that a DNS worker reads or serves: the queries, the responses to
// its reads, and, on a server, its share of the peer port's requests (package readserver). A lookup costs no
// goroutine, timer or allocation.
//
// Under light load a loop wakes for each datagram. Otherwise it wakes once per tick (tick.go), handles all that
// has arrived, and sends one datagram to each server, with both its requests (sender.go) and its responses
// (requester.go). Data that does not fit a datagram travels by RPC (stream.go). Client.Read offers the same
// reads to code that may block (blocking.go). In a cell, a loop that is short of CPU time passes whole lookups to other servers (offload.go).
//
// # When reads are relayed
//
// A read is relayed if the fleet has at least minRelayServerCount servers, the loop is ticking, and the process is not itself a member. A
// gateway also needs a failure domain. Without one it reads directly, and uses the combiners of a near domain for hot groups.
//
// In a very large fleet a loop again rarely has two reads for the same relay, so it passes every read through its combiner. The extra hop
// costs time, so the loop takes it only if that saves minSavedRate datagrams a second by its own estimate.
//
// A cell of up to maxDirectCellSize servers uses no relays or combiners. Each server reads its own failure domain and the two nearest
// healthy ones. Its loops cache recent values. A read names the cached version, and a member that holds that version sends no fragment.
//
// # Priorities
//
// A loop handles the datagrams of peers before queries, so that a flood of queries cannot displace them. Datagrams are shared only within
// one loop. A process with several DNS workers therefore passes all UDP queries to the first while that one is enough.
package readclient
