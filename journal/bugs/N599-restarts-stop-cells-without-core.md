# N599: with the core down, three restarts stop both of two cells

A tester of outages found it. The servers restarted one after another.

**Cause.** A witness that starts grants nothing until it has read the catalog by quorum.

**State.** It is open, and has had no attempt.

**Test.** `TestKnownBugN599ThreeRestartsStopTwoCellsWithoutTheCore` is expected to fail.
