# J32: a step in latency sheds lookups, and a few failed in a healthy or rebuilding fleet (partly fixed)

**Found by** the review of the journal.

**Symptom.** On older builds a rebuild failed about 28 of 9.6 million lookups, and a step in latency to 200 or 250 ms shed most lookups for 3 to 4 s.

**The rebuild** did not show it again. Two of five servers rebuilt a million names, and none of about 840,000 lookups at the others failed, in one run on 4 cores. That is
too few to exclude the old rate. The suspected cause, front ends that wait for the map of a new epoch, remains untraced.

**The step** shed only above 300 ms, which is beyond the supported 180 ms. In virtual time, with 1,500 lookups a second, a step to 290 ms failed none. One to 320 ms
failed most lookups for 5 s.

**Cause.** The congestion window took such a round trip for a queue. It learned that the delay is the path's own only after it had shrunk to its minimum.

**The first attempt** took a delay for distance once it had outlasted one halving of the reads in flight. That lowered the failures of the step from 4,834 to 214. But a real
queue outlasts a halving too: in `TestCongestedNetworkKeepsItsGoodputAndRecovers`, p99 was then 233 ms a second after the overload, against a limit of 5 ms. It was not kept.

**Fix.** A queue keeps delivering responses while it grows, whereas a longer path delivers none for as long as the rise. A gap of 100 ms or more between two quorums now
counts as distance, up to 500 ms, until a round trip is shorter again. The window shrinks from 100 ms above that.

| Failed lookups | Before | After |
| --- | --- | --- |
| Virtual time, step from 0 to 320 ms, of 6,000 | 4,837 | 0 |
| Virtual time, steps from 0, 50, 150 or 250 ms to 320, 400, 500 or 580 ms | | 0 |
| A gateway and five servers, step to 340 ms, of 3,200; one run each | 1,099 | 0 |

**Cost.** An overload that begins with a stall looks like a step, so its round trips can settle at up to 600 ms in place of 300 ms. In one such case in virtual time, a queue that
had drained before now stayed above the timeout. The second rule of [W5](bug-W5-signed-zone-on-600-servers.md) drains it, so the two belong together.

**What remains.** A step to 700 ms still fails two thirds of the lookups of the next 4 s. A gradual rise beyond 300 ms has no gap, and counts as a queue as before.

**Tests.** `TestStepInLatencyShedsNoLookup` fails without the fix. `TestKnownBugJ32StepInLatencyShedsLookups` has a step to 700 ms, and fails, with the build tag `knownbugs`.
