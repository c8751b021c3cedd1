# N612: beside transactions, a cell at 100 ms misses the p99 of 200 ms

**Found by** a tester who checked the record of clients' requests. With ten updates of two names a second, p99 was 215 ms at 100 ms from the core, and 242 ms at 120 ms.

**Cause.** A cell holds a placeholder of a lock, without its hint. A lookup reads the lock in the core, and only then its status record.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN612LookupBesideATransactionTakesTwoRoundTrips` is expected to fail. At a simulated round trip of 120 ms, the slowest lookup takes 250 ms.
