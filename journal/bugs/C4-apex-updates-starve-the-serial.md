# C4: updates of the apex starved the serial

**Found by** the review of format 2. At 50 updates a second of `@` or `*` and a round trip of 20 ms, no serial came for 25 s, and AXFR failed.

**Cause.** The sequencer swapped the apex's whole value, which had always changed since it was read.

**Fix.** From format 3 on the leader raises the serial as an operation on the present value. That was already built. The original
reproduction now gave 31 serials in 25 s, with a longest gap of 1.3 s, and its AXFR succeeded.

**Cost.** None.

**Tests.** `TestUpdatesOfTheApexDoNotStarveTheSerial` and `TestQueuedTransactionsOnTheApexDoNotDelayTheSerial`.
