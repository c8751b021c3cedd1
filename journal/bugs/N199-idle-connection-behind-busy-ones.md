# N199: a new connection was refused although idle ones existed

**Found by** the independent check of clients, by reading. A unit test shows it. It was not reproduced on processes.

**Cause.** At the limit, an eviction examined only the 32 oldest connections, to bound the cost of an accept. If those were busy, the new connection was closed.

**Failed attempt.** A bound on the average let a single eviction examine the whole table, but a sustained flood used up that budget.

**Fix.** An eviction drops each busy connection that it meets from the list of candidates. The connection returns to the list when it becomes idle or gets a request.
An eviction therefore needs no bound, and examines a busy connection only once.

**Cost.** A DNS connection tests one flag for each write. If an eviction has skipped it, it starts a goroutine to return to the list, because the table's lock precedes its own.

**Tests.** `TestTableFindsAnIdleConnectionBehindManyBusyOnes`, `TestTableFindsTheOnlyIdleConnectionInAFlood` and `TestConnectionLimits`.
`TestSkippedConnectionIsEvictedOnceItIsIdle` has one case for each way in which a DNS connection becomes idle.
