# N610: a drained cell passes its flood on to the core without a limit (open)

**Found by** a tester of the cells.

**How it showed.** After `cell drain`, a server with one DNS thread got 12,000 random names a second, and read all of them in the core. The documented limit is 4,000.

**Cause.** Without a serving group, `selectByKey` gives the lookup to the core's reader directly. Only deferred lookups are charged to the budget.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN610DrainedCellReadsTheCoreWithoutALimit` in `internal/kv/quorumread` is expected to fail. It removes the cell's group from the routes, as a drain does.
