# N634: `shard recover` refused after the servers that it had listed were stopped

**Found by** a tester of the fleet's operations.

**How it showed.** In a cell of 10, the operator stopped the five listed servers. Twenty seconds later the command demanded the stop of the other five.

**Cause.** The controller took the stopped servers for dead, and listed joining groups on the others. The command counted those groups too.

**Fix.** With [N613](N613-recovery-beside-a-cut-off-cell.md), no cell server has to stop, and the command refuses none that runs. It retires the joining groups with the others.

**Cost.** None.

**Test.** `TestRecoveryAfterTheStopOfOneCellGroup` in `test/cells`.
