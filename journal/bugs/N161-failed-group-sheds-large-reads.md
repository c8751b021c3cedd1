# N161: the large names of a failed group shed the large reads of healthy groups

**Found by** the independent check of the fix of N67.

**How it showed.** While one group had no quorum, 250 queries a second for its names of 420 KB made half of the lookups of 60 KB names
in a healthy group SERVFAIL.

**Cause.** The fix of N67 gave each read loop one limit of 32 MiB for large replies. The reads of a failed group hold the local fragment until
their timeout, so they filled it.

**Fix.** A read loop counts those bytes for each group. Above the limit it still admits the reads of a group that holds less than an eighth of it,
up to twice the limit.

More than eight failed groups fill that reserve too. A read then evicts the newest reads of the group that holds the most, if that is at least twice
what its own group would hold. Taking the newest, and only at that ratio, keeps overloaded groups from evicting each other's reads before they complete.

**Rejected.** Denying the reserve to groups with three silent members would miss members that refuse reads, and the start of an outage.

**Cost.** A map lookup for each read with a reply above 16 KiB. A read loop can hold 64 MiB of them instead of 32 MiB.
While it does, each such read scans the groups, and an eviction scans the unfinished reads.

**Test.** `TestFailedGroupsDoNotShedLargeReadsOfOtherGroups`, with 1 and 24 failed groups.
On real processes, 700 queries a second for over 40 failed groups made 15% and 25% of a healthy group's large lookups fail in two runs without the eviction, and none in two with it.
