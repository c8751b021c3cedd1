# N605: one cell that is short of memory refuses new names for everybody

**Found by** a tester of outages. One of two cells had 24 MiB available, and 29 of 30 new names got SERVFAIL. The cell stayed ready, and no alert named it.

**Cause.** A leader applies the memory pressure of every cell group to its shard. Nothing revokes such a group, and no metric has its pressure.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN605CellWithoutMemoryRefusesNewNamesForAll` is expected to fail. The missing alert has no test.
