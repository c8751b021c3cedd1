# A-2 and J32: distance was taken for congestion

**How it showed.** A gateway 310 ms from the servers failed 87% of its lookups for 4 s whenever its traffic started.

**Cause.** The congestion window compared round trips with the path's own, which started at 0 and rose only after the window had shrunk to 16 reads.

**Fix.** A read that is sent while fewer than 16 others are in flight cannot have waited in a queue of the reader's making. Its duration, up to 400 ms,
is now the path's round trip, and any shorter read lowers that. The first reads after a pause, and the first after a step, are such reads.
Two earlier attempts judged the shape of the delay instead, and failed ([J32](J32-rare-failures-in-healthy-fleet.md)).

**Not covered.** A step from one distance to another, under a load that always keeps 16 reads in flight, sheds as before if it exceeds 100 ms and ends above 300 ms.

**Measured.** 25 servers at five sites and a gateway at 310 ms, on one machine, with 1,000 queries a second for 6 s, twice: 2f04df9 failed 4,396 and 4,369 lookups, and the fix none.

**Test.** `TestDistanceIsNotCongestion`.
