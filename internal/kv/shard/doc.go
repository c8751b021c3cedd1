// Package shard runs one server's members of all its shards. It replicates writes with Raft, stores
// them as erasure-coded fragments, and repairs members that lag or have lost their disks.
//
// # Why Raft alone is not enough
//
// A shard has 5 members, and each keeps a different fragment of every value; any 3 decode it. Three
// things follow that an ordinary replicated state machine does not need.
//
// A write that only 3 members stored as fragments would survive no further failure. The log
// therefore carries whole values, and a member applies each as a full copy. It reduces that to its
// own fragment only at or below the striped index, which every member has durably applied.
//
// Lookups read 3 members without a leader (package quorumread). A write is therefore acknowledged
// when 3 members have applied it, not when it is committed, and a restarted member serves only after
// it has applied everything that was committed at its start.
//
// The leader does not hold a follower's state, so it cannot send a snapshot. A member that lags
// pulls the full copies above the striped index, and a new member decodes its fragments from 3 others.
//
// # Structure
//
// A Host has no goroutine, clock or socket. Its owner calls Receive and Submit as input arrives,
// then Flush, which writes the work of all shards in one batch and sends the resulting messages.
// Package storageloop drives it on a real machine, and the simulator drives it from a seed.
//
// The Host holds one replica for each shard. A replica passes through the phases Joining,
// Rebuilding and Following, and returns to Joining when it retires its Raft ID. It only coordinates
// the parts below (replica.go, ready.go). Each part owns its state, and refers only to parts in
// lower rows, never to the replica or the Host.
//
//	leader           heartbeats, standbys, membership changes  leader.go, standby.go, replace.go
//	cellGate         holds commits back for cells, feeds them   cells.go
//	writePipeline    accepts, evaluates, acknowledges writes   writes.go, propose.go, *pause.go
//	fetcher          gets the old value of a key               fetch.go, value_cache.go
//	progressTracker  what the leader knows of each member      progress.go
//	follower         reports to the leader, campaigns          follower.go, election.go
//	catchUp          passes a truncated log                    catchup.go
//	pageScanner      rebuilds, scrubs and repairs              scan.go, page_fetch.go
//	joiner           asks to become a learner                  joiner.go
//	restoreCheck     proves that the disk is current           restorecheck.go
//	raftNode         runs Raft and addresses the members       raft_node.go
//	replicaStore     log, records and receipts of the shard    replica_store.go, apply.go, serving.go
//	serverStore      the disk and its group commit             server_store.go, sync.go, purge.go
//	environment      clock, settings, counters and outbox      environment.go, outbox.go
//
// To follow a write, start at writePipeline.submit and end at writePipeline.acknowledge.
//
// # Invariants
//
//   - No vote or log acknowledgement is sent before the state that it depends on is durable.
//   - A Raft ID whose disk is found stale never sends a message again. Its server rejoins under a new
//     random ID, as a learner, and the configuration always has 5 voters.
//   - The striped index never decreases, and a learner holds it still until its rebuild is durable.
//   - Timers affect only availability. No decision about safety reads a clock.
//
// An idle group is quiescent: it sends almost no heartbeats, so that a server can be a member of
// many shards. A write, a starting peer or a closed connection resumes them.
//
// Each of these rules has a scenario in package testing/sim/scenario that fails without it.
//
// # Writes
//
// The leader evaluates a write against the end of its log, so the writes of one key do not wait for each other. It has the whole old value
// if that is not reduced yet or is in its cache (value_cache.go). Otherwise it fetches two fragments of exactly its own version (fetch.go).
// The small writes of a batch share one log entry unless they change the same key (shared_entry.go), and large entries are compressed
// (compression.go). Only maxLargeBytes of large values are evaluated at a time, and other writes pass those that wait.
//
// One entry can change several keys. Other writes and pins see all of its changes or none. A lookup reads one key, so it is sure to see all
// of them only after the acknowledgement.
//
// While a shard has recent writes, its leader sends each member a notice with the striped index, and the member reports how far it has
// applied. While the shard has standbys, the notice is the only heartbeat. Otherwise Raft's own heartbeat precedes it, which makes Raft
// resend what was lost.
//
// # Resources
//
// A leader refuses imports, then updates that enlarge a value, and then all updates, as the members run short of disk space (disk_space.go)
// or memory (memory_pressure.go). The memory of a cell counts only for the keys that cells store. Package changelog says what a refusal means
// for a zone's history. A zone can always be deleted. A server that refuses imports also receives no shard, and gives up a move that it has begun.
//
// A shard keeps at most maxReceipts receipts. Beyond that it drops the oldest early, and refuses the messages that were signed that long
// ago.
package shard
