# N72: two servers that had lost only TCP made lookups late

**Found by** the independent check of recorded histories.

**How it showed.** p99 was 230 to 295 ms for a CNAME chain through large, recently updated stripes. With the same servers cut off completely it was 4
ms.

**Cause.** Such members answer datagrams, and so rank as healthy. Every full copy above a datagram needed their streams, and each round waited for a
timeout.

**Fix.** A member sends its fragment in place of a large full copy, so most such values need no stream. Values whose fragment exceeds a datagram, and
large write-backs, still waited: in virtual time, p99 was 211 ms at a round trip of 40 ms. A request to a member whose stream has stalled now also
goes to another member at once. Lowering the rank of that member was rejected, because small reads would then prefer a dead server to one whose stream
is only slow.

**Cost.** One further stream request for each that goes to a stalled member.

**Tests.** `TestMembersWithoutTCPDoNotDelayLargeValues` and `TestLargeFullCopiesAreReadInOneRoundTrip`.
