# N604: with the core down, every cell can fail the apex of a zone

**Found by** a tester who checked the record of clients' requests. While another name of an unsigned zone changed, about a third of the core's outages left all cells with SERVFAIL for the apex.

**Cause.** The sequencer rewrites the apex stripe for each serial, so that key is often pending. A plain zone has no mirror of it.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN604SerialKeepsTheApexPendingWithoutTheCore` is expected to fail. It tries up to ten outages, because one must interrupt the write of a serial.
