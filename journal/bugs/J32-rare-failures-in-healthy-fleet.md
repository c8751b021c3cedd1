# J32: a step in latency sheds lookups, and a few failed in a healthy or rebuilding fleet

**Found by** the review of the journal.

**Symptom.** On older builds a rebuild failed about 28 of 9.6 million lookups, and a step in latency to 200 or 250 ms shed most lookups for 3 to 4 s.

**The rebuild** did not show it again. Two of five servers rebuilt a million names, and none of about 840,000 lookups at the others failed, in one run on 4 cores. That is
too few to exclude the old rate. The suspected cause, front ends that wait for the map of a new epoch, remains untraced.

**The step** now sheds only above 300 ms, which is beyond the supported 180 ms. In virtual time, with 1,500 lookups a second, a step to 290 ms fails none. One to 320 ms
fails most lookups for 5 s.

**Cause.** The congestion window takes such a round trip for a queue. It learns that the delay is the path's own only after it has shrunk to its minimum.

**The attempt** took a delay for distance once it had outlasted one halving of the reads in flight. That lowered the failures of the step from 4,834 to 214. But a real
queue outlasts a halving too: in `TestCongestedNetworkKeepsItsGoodputAndRecovers`, p99 was then 233 ms a second after the overload, against a limit of 5 ms. It was not kept.

**A second attempt, undone.** A queue keeps delivering responses while it grows, whereas a longer path delivers none for as long as the rise. The attempt counted a gap of 100 to 500 ms
between two quorums as distance. At a real gateway, a step to 340 ms then failed 0 of 3,200 lookups instead of 1,099, in one run each. But an overload that begins with a stall looks the same,
so it needed the late-response rule of [W5](W5-signed-zone-on-600-servers.md), which caused [N264](N264-late-group-sheds-other-groups.md).

**The fix** is in [A-2](A-2-distance-taken-for-congestion.md).
