// Package failuredetector finds the failed partners of a server, which are the other members of its shards, from pings over
// streams and in datagrams. It performs no I/O, and safety does not depend on it.
//
// # Evacuations
//
// Package shard evacuates a server that a quorum of a group's voters suspect (evacuation.go there). These rules apply:
//
//   - An answer that takes a slow tick (1 s by default), as on a saturated link, does not count. A server whose disk has been stalled or
//     full for 8 slow ticks answers no ping.
//   - While most of the partners that answer, and at least two, are slow, a server accuses nobody and makes no offer. One or two saturated
//     links in an otherwise healthy group still cause evacuations.
//   - A leader that suspects most of its partners, as without UDP, first hands the group to a member that fewer suspect.
//   - In a cluster with cells, a suspect that still sends messages is evacuated only after slowServerSlowTicks, unless another member of
//     its group is down or late too.
//   - A server that has announced its stop, as on SIGTERM, is not evacuated.
//
// A server of the same failure domain offers to take the shards only if it has spare disk space, CPU time and memory, and holds less than
// 2.5 times an even share. It does not offer shortly after a start, a pause or a partition, so an attack on whole domains moves nothing. It
// withdraws its offer if it has taken another group since. Once it has one shard of a group, it refuses the others only for lack of memory
// or disk space. If the leader gets no offer, another member asks too, and takes the group over if it gets one.
//
// A server that was evacuated itself takes only the shards of groups with three members, until storage.dead_server_timeout has passed or it
// restarts. Servers that fail repeatedly therefore do not pass shards back and forth. Moves for balance wait until no evacuation has
// happened for the same time. A timeout of 0 turns evacuations off.
package failuredetector
