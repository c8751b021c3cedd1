# N67: queries for large names raised the memory of a server to 1.7 GiB

**Found by** the independent stress check.

**How it showed.** 8,000 queries a second for 40 names of 420 KB each raised a server from 70 MiB to between 1.7 and 1.8 GiB.

**Cause.** The limits counted reads and not bytes. Each read held the local fragment of 140 KB while it waited up to a second for its streams.

**Fix.** A read is shed if the streams would make it wait over 100 ms. That passed the script, but it rests on the measured duration of earlier
requests, which is 0 until the first has ended, and it does not apply to a group without a quorum. A read loop therefore also sheds further large
reads while its unfinished ones hold 32 MiB of large replies. N161 adds a reserve for the other groups.

**Cost.** One comparison for each reply. A read loop has at most about 200 concurrent reads of the largest stripes.

**Tests.** `TestLargeRepliesOfWaitingReadsAreBounded` and `TestOverloadedStreamsKeepTheirRate`.
