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
// A cell that lags slows down the proposals instead; see Feed.GetAllowance.
package cellfeed
