# V4: contended signed updates stalled transfers on slow disks

**Found by** the independent check of format 2. `TestSignedZoneDuringFaults` failed in 6 of 8 runs with syncs of 20 to 30 ms.

**Cause.** Updates of the same pages ran one at a time, and each lost race released its locks and started again.

**Fix.** The work on format 3 lets queued updates share a transaction, keeps the locks between attempts, and gives a new serial priority.
With `STRIPEDNS_TEST_SYNC_DELAY=25ms` the unchanged test passed in 4 of 4 runs.

**What remains.** The updates are still slow there. In one of those runs about a quarter had an unknown outcome, during 20 faults on busy cores.

**Tests.** That one with the variable set, and `TestContendedUpdatesSucceedOnSlowDisks`.
