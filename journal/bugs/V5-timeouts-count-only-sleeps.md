# V5: three timeouts counted only their sleeps

**Found by** the review of the code, by reading.

**Symptom.** At a round trip of 40 ms, a wait of 8 s for a serial could last about 72 s.

**Cause.** Each iteration charged 10 ms, although it also made at least two quorum reads.

**Fix.** The waits share a `poller` with a deadline. It still counts the sleeps too, so that a clock that is set back cannot prolong a wait.

**Cost.** None.

**Test.** `TestWaitForASerialCountsItsReads`, in virtual time. Without the deadline, its wait of 2 s takes 18 s.
