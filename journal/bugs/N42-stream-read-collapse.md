# N42: with two servers down, a signed zone got SERVFAIL at 2,000 lookups a second

**Found by** the independent check of a front end under stress.

**Symptom.** Five servers had a round trip of 40 ms, and two were killed. After some updates, 96% of the referrals of a signed zone failed with
"no quorum", with half a core in use. Names of 5 KB failed in the same way without any fault.

**Causes.**

1. While a member is down, new values stay full copies. A page of the NSEC3 chain then exceeds a datagram, and each read took a second round trip over TLS.
2. A read loop ran at most 32 such requests to a server, which is 800 a second at 40 ms.
3. The rest waited in a FIFO queue, whose head was always about to time out. So the rate of answers fell to zero, and not to 800.
4. Responses over TLS are not measured. If all values were large, the hedge delay stayed at its initial 8 ms, and every read asked all five members.
   The trace of the first fix showed this: 5,000 stream reads for 1,000 lookups.

**Fix.** A member answers with its fragment of a copy that does not fit (`StatusFragment`), if the request allows it. Three such replies of one
version are the same evidence as three copies. If the replies differ or the checksum fails, the reader discards the fragments and fetches the copies,
so the rules for a write-back see what they saw before. The limit is 192 requests. A read that would wait over 100 ms for the streams of every quorum
is shed whole, and the third "too large" response is a sample of the round trip.

A LIFO queue, and an age limit in each server's queue, were rejected without a trial: each queue would choose its own subset of the reads, and a read
needs all three.

**Cost.** The read protocol has a new status and three request bits, which are used from storage format 3 on. Below that format a large copy still
takes two round trips. A member computes a fragment for each such reply.

**Tests.** `TestLargeFullCopiesAreReadInOneRoundTrip`, `TestLargeValuesAreStreamedFromThreeMembers` and `TestOverloadedStreamsKeepTheirRate` run in
virtual time, and each fails without its part of the fix. `TestLargeFullCopyIsWrittenBack` and `TestDamagedLargeFullCopyIsReplacedByAnother` fail
without the return to the copies. The simulator's members use the same function.
