# N597: a restarted core fails lookups while an update waits for a cell

A tester of the cells found it. After a restart beside an unreachable cell, the core failed up to 90% of its lookups until the cell returned.

**Cause.** A restarted member serves only after the leader's first entry has committed, and that entry lies behind one that waits for the cell. It may serve only the keys that no entry above its known commit index touches.

**State.** It is open, and has had no attempt.

**Test.** `TestKnownBugN597RestartedCoreNeedsItsCells` is expected to fail.
