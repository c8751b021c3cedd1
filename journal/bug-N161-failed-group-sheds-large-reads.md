# N161: the large names of a failed group shed the large reads of healthy groups

**Found by** the independent check of the fix of N67.

**How it showed.** While one group had no quorum, 250 queries a second for its names of 420 KB made half of the lookups of 60 KB names
in a healthy group SERVFAIL.

**Cause.** The fix of N67 gave each read loop one limit of 32 MiB for large replies. The reads of a failed group hold the local fragment until
their timeout, so they filled it.

**Fix.** A read loop counts those bytes for each group. Above the limit it still admits the reads of a group that holds less than an eighth of it,
up to twice the limit.

**What remains.** Such a flood at more than eight failed groups of one server fills the reserve too.

**Cost.** A map lookup for each read with a reply above 16 KiB. A read loop can hold 64 MiB of them instead of 32 MiB.

**Test.** `TestFailedGroupsDoNotShedLargeReadsOfOtherGroups`.
