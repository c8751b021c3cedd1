# N199: a new connection was refused although idle ones existed

**Found by** the independent check of clients, by reading. A unit test shows it. It was not reproduced on processes.

**Cause.** At the limit, an eviction examined only the 32 oldest connections, to bound the cost of an accept. If those were busy, the new connection was closed.

**Fix.** The bound holds on average, so a single eviction can examine the whole table.

**What remains.** In a sustained flood of connections while over 31 in 32 are busy, an accept can still miss an idle one.

**Test.** `TestTableFindsAnIdleConnectionBehindManyBusyOnes`.
