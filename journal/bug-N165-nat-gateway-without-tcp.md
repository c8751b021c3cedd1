# N165: a gateway behind NAT fails lookups while it reaches two servers only by UDP

**Found by** the independent check of the fix of J28. The bug is open, and no fix has been tried.

**How it shows.** The gateway fails up to 35% of 20,000 lookups a second, and up to 0.7% of 2,000. None fails without the NAT, or if the two servers are killed instead.

**Likely cause.** Since the fix of J28, a server withholds the data of a reply until the requester's address has completed a TLS handshake. The two servers
say so at once, and therefore rank as healthy. The hedge for stalled streams (N72) then requests small values from the other members over TLS, whose streams overflow.

**Why the fix of J28 stays.** Without it, a replayed read reflects 48 times its size at any third party. This bug needs both NAT and blocked TCP, and gives no wrong answer.

**Test.** `test/knownbugs/nat_gateway_without_tcp.py`, which is expected to fail.
