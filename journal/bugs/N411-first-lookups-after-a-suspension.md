# N411: a front end failed its first lookups after a suspension

**Found by** `TestOutdatedGatewaysFailNoFirstLookup`, in 1 of 48 runs. With 24 gateways in place of two, 1 of 12 runs failed.

**Causes.** There were two, and each needs the process to stop within a fraction of a millisecond.

1. It stopped between reading the clock and receiving a batch. The new queries then had the old time, and failed with "no quorum" at their first timer.
2. It stopped with reads in flight. Their responses waited in its socket, the round counted as 20 s of congestion, and the window closed to 16 reads.

**Fix.** A read that first leaves the queue half a timeout after its start begins anew. A round of over twice the timeout measures no window.

**Tests.** `TestLookupStartedWithTheTimeBeforeASuspensionGetsItsWholeTimeout` and `TestSuspensionClosesNoWindow`.
