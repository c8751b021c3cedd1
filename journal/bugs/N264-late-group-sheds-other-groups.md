# N264: a group with late responses shed the lookups of other groups

**Found by** the independent check of the second attempt at [W5](W5-signed-zone-on-600-servers.md). While one group's responses took 1.3 s, a gateway failed half or more of the lookups of a healthy group.

**Cause.** If no other group was read for a moment, that attempt took the late responses for a delay of all servers, and shrank the congestion window to 16. The late group's reads then held every slot.

**Fix.** The attempt is undone, together with the one at J32 that depended on it.

**Cost.** Their partial gains are lost. Both journal files have the figures.

**Test.** `TestLateResponsesOfAGroupShedNoLaterLookup` fails with the attempt. It has one group, and checks the lookups after its delay has ended.
