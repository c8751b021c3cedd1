// Package placement assigns shards to groups of servers, one server per failure domain.
//
// It has two goals. The servers of a domain hold equally many shards, so that they carry equal
// load. And the shards share few distinct sets of servers, called copysets, which overlap little:
// a shard is unavailable when 3 of its 5 servers fail, so each further copyset is one more chance
// that random failures cause an outage. Where the two conflict, equal load wins.
//
// Plan places the shards of a new cluster. After a change of the fleet, Rebalance restores equal
// load with the fewest moves, and PlanTarget also restores the number of copysets.
//
// The package performs no I/O, and its results depend only on its arguments.
//
// With more than one copyset per server, two copysets have at most 2 servers in common, so the loss of a whole group leaves every other
// group a quorum. Every domain stores one fragment of everything, so the smallest domain has the highest load per server.
//
// Package controller carries the moves out, the most degraded shards first. It restores the number of copysets once every server is
// available. Growing by one server at a time therefore moves more data than adding one to each domain at once.
package placement
