# N751: the partial fill of each shard waited for a dead server

The tester of the [partial fills](../recovery-of-cells.md#partial-fills) found it, and no release had it. After a restart of the core, a cell with one dead server took 461 s to return, where f74660f3 took 3 s.

**Cause.** No running server remembered the deletions, so each of 120 shards waited about 8 s for the dead one, four at a time.

**Fix.** The member waits once for each server, for 5 s.

**Cost.** Those 5 s.

**Test.** `TestPartialFillsOfAllShardsShareTheWaitForADeadServer`.
