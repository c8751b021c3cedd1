# N165: a gateway behind NAT failed lookups while it reached two servers only by UDP

**Found by** the independent check of the fix of J28.

**How it showed.** The gateway failed up to 35% of 20,000 lookups a second. None failed without the NAT, or if the two servers were killed instead.

**Cause.** Since the fix of J28, a server withholds the data of a reply until the requester's address has completed a TLS handshake. The two servers
said so at once, and therefore ranked as healthy. Most reads chose one of them, waited for its stream, and were hedged over the stream of another
member: 299,000 stream requests for 126,000 lookups.

**Fix.** A member whose stream has stalled is unhealthy until it answers a probe over that stream. The fix of N72 had rejected a lower rank, because a
dead server would then be preferred. This member keeps its measured cost, so it still ranks before a silent one.

**Measured.** In three runs no lookup failed, p99 was at most 74 ms, and the stream requests fell to between 2,000 and 5,300.

**Cost.** Three members carry the reads while two have lost TCP, as they do while two are down. Each probe of such a member also takes an RPC.

**Test.** `TestMembersThatWithholdDataWithoutTCPCostNoMoreThanDeadOnes`.
