# N671: the Go client keeps sending updates to a cell server that cannot reach the core

**Found by** a tester of the clients. With one of five servers cut off from the core only, 39 to 45 of 250 updates ended with `ErrUnknownOutcome`, 30 to 55 s after the cut.

**Cause.** Updates and lookups share one penalty. A late update raises it, and the next lookup or probe, which the cell answers alone, lowers it again.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN671UpdatesKeepGoingToAServerWithoutTheCore` is expected to fail.
