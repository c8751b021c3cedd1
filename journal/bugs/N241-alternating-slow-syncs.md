# N241: a disk that alternated slow and fast syncs was never replaced

**Found by** reading the fix of [N192](N192-syncs-slower-than-a-write.md), and reproduced in the simulator.

**How it showed.** Every second sync of a member took 4 s. It stayed a member, although it spent nearly all its time in such syncs.

**Cause.** One fast sync reset the sum of the slow ones.

**Fix.** If a slow sync begins within a second of the last, the sum resumes, and then ends only after a second without a slow sync.
The first fast sync after a single stall still ends it at once. A delay there would evacuate a server whose disk has just recovered.

**Cost.** Such a disk causes an evacuation, and is taken for stalled a second longer.

**Tests.** `TestMembersWithAlternatingSyncsAreEvacuated` fails without the fix. `TestOccasionalSlowSyncsEvictNobody` covers its bound.
