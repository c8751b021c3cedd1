# N410: a far cell fails a value of over 16 KiB that it must read from the core

**Found by** seed 62604 of commit 16420adb, in which no member of a cell 200 ms from the core had a lease.

**Cause.** The relay needs two round trips for such a value, one to learn its size and one over a stream. It then cannot return it in datagrams, and the front end
makes the same two round trips. Four exceed the timeout of 1 s from about 250 ms on, or from 200 ms if the neighbors were tried first. No answer is wrong.

**Fix.** A member's `StatusTooLarge` now says whether the value exceeds what a relay returns. The relay passes that on after its first round trip, and the front end
then uses the streams at once. That takes two round trips, as a smaller value does. A relay that returns the value over a stream would be as fast, but no stream carries relayed reads.
At 450 ms the read still fails, because the relay takes itself to be cut off after 400 ms, which is the documented distance.

**Test.** `TestFarCellReadsALargeValueInTwoRoundTrips`, at 300 and 380 ms.

Seed 150357 of that commit had a similar symptom, and another cause. The simulator's lookups did not report the abandoned locks that they met, as those of a server do,
so two such locks cost every lookup ten round trips for ever. They now report them once the faults have ended.
