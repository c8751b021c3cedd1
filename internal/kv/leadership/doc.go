// Package leadership decides which member of a group should lead a shard, and when a leader is slow enough to resign.
//
// Each change of leader stalls the shard's writes, so a leader stays unless the change gains more than that. The package performs
// no I/O, and safety does not depend on its decisions. Package shard measures the members and carries the decisions out.
//
// # Preferred leaders
//
// Each shard has a preferred leader, which gets the shard back once it has answered quickly for returnSlowTicks. Until then the winner of
// the election keeps it, unless it leads more than its share of the group's shards (preference.go). In a cluster of one group the shards
// prefer different members. In a larger one all shards of a group prefer the same member, so that their writes share packets and syncs.
//
// # Resignation
//
// A leader that is flooded or behind a slow link still sends heartbeats, so nobody campaigns against it. It therefore compares the time
// that a quorum takes to answer it with the round trips that its followers report. If one of them would be clearly faster, it resigns from
// all shards that it leads in that group (resignation.go). It tolerates more during an import, which delays all members, and after a stall
// from which it has recovered.
//
// A resignation does not help if the work of leading makes the server slow. A leader that lacks CPU time therefore keeps its shards if its
// followers lack CPU time too, or if the shard has had a recent resignation.
//
// # Demotion
//
// In a cluster with cells, a server of the core whose messages wait much longer than those of its partners is demoted (demotion.go). It
// transfers all its shards and background services, also in a group with three live members, and gets no updates from the cells. Distance
// does not count as waiting, and no server is demoted during an import.
//
// # Paths to the cells
//
// Each server of the core measures when the cell groups of its shards answer it, and tells its partners (cell_paths.go). A group is late for
// a server if it keeps answering two partners sooner, by about half a second, or answers only them. A leader passes its shard to a member
// for which fewer of the shard's groups are late, and to no member with more. The groups of the metadata group are those of all shards.
// Idle servers measure only while one of them waits for an answer.
//
// # Idle groups
//
// An idle group sends almost no heartbeats, so it notices a paused leader only at the next write. The background services depend on the
// leader of the metadata group, which is therefore replaced even when idle.
package leadership
