# J23: slow IXFR clients took 3 GiB, and one token's stalled uploads blocked the others

**Found by** the check of the suspected faults.

**How it showed.** Forty slow clients of an IXFR of 40 MB raised a gateway to over 3 GiB. Sixteen stalled uploads of one token made every large request of another get 503.

**Cause.** Each IXFR held all its changes, and only the number of transfers was limited. The uploads had a budget of bytes, but one token could take all of it.

**Fix.** The incremental transfers above 1 MiB share 128 MiB, which one may exceed while it is alone. A further one gets the whole zone, as RFC 1995 allows.
A token may hold twice as many bytes of uploads as stay free, so every further token still finds some.

**Cost.** Some large IXFRs become AXFRs. The budget of the uploads rose from 64 to 96 MiB, so that one token keeps its 64 MiB.

**Tests.** `TestIncrementalTransfersShareTheirMemory` and `TestUploadsOfOtherTokensLeaveCapacity`.
