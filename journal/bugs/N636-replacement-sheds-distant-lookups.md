# N636: `node replace` makes a distant front end reject lookups

**Found by** a tester of the fleet's operations. A drained cell 200 ms from the core rejected 11 to 95 lookups as overloaded for each replacement, at 300 queries a second.

**Cause.** By reading, the reads that wait for a group's new members count as queueing delay, so the congestion window shrinks below what the distance needs.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN636NewMemberMakesADistantReaderShedLookups` is expected to fail. One new member makes the reader shed 110 lookups at 200 ms, and none at 10 ms.
