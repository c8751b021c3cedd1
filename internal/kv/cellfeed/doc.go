// Package cellfeed is the core's side of cells. It tells a shard's leader how far the log may commit, and sends each member of the
// shard's cell groups the invalidations and then the values of the log's entries. It performs no I/O.
//
// Every member of the home group keeps the values of its recent entries in a Buffer, so that it can continue the stream when it is
// elected. A leader has one Feed for its term. The Sender of a server joins the messages of all its feeds.
//
// # Safety
//
//   - An entry commits only when three members of each generation that is active at that entry hold its invalidation (gate.go). A report
//     counts only in the term that it names, and only if its range reaches back to the commit index, so no gap is ever acknowledged.
//   - Members get only stable entries, in log order (stream.go).
//   - A member that starts is fenced by an entry that the leader proposes after it has heard of that start. The leader announces the
//     fence once the entry is stable. No later leader existed at the start, so the entry follows all that the member has acknowledged before.
//   - The active generations are part of the log (generations.go). Only the catalog can end one without an entry.
//
// The gate never waits for values, because an entry of an earlier term becomes stable only with the end of the new leader's log.
// A cell that lags slows down the proposals instead; see Feed.GetAllowance. A near cell gets its invalidations only in time for the
// report of the farthest (distance.go). The values of the members that serve go before the backlog of the others (window.go).
//
// # What each rule prevents
//
// A position is the term and the index of a log entry, ordered by term first. An entry is stable once three home members have applied it. A
// generation is one activation of five members of a cell. Package cellmember implements the rules of the member.
//
//   - The leader holds back the commit, and not only the acknowledgement. Otherwise a lookup in the core could return the new value, and a
//     later one in a cell the old.
//   - A new leader discards earlier reports, and invalidates each entry that it does not know to be committed. Otherwise an entry that its
//     predecessor had only replicated would commit unseen.
//   - Values carry the versions and hints of the core. A lock with a new value arrives as a placeholder, which counts as pending. Otherwise
//     a cell could return a value that a later read of the core misses.
//   - An invalidation ends when the member's values have passed its position, and a fill clears none. With an index alone, a deposed
//     leader's entry could end the invalidation of its successor's.
//   - A member answers only for a generation that is active in its values and that its own catalog has listed. Otherwise a group could
//     answer although no entry waits for it.
//   - A deactivation invalidates every key of its generation. Otherwise the members that miss it would keep answering.
//   - A publication of the catalog invalidates no key, but a member's replies carry its version before the member reports. Otherwise a
//     front end could route to a zone that was replaced.
//   - The recovery of a shard restarts it with every generation active and retired, so no write commits before their deactivation. A cell
//     that is cut off would otherwise keep answering from the former log.
//
// The catalog, the journals and the status records of transactions stay in the core, so their entries need no invalidation. A member's
// reports count as soon as it has started, before its fill.
package cellfeed
