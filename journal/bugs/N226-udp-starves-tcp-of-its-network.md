# N226: in an overload, a network's UDP queries kept its TCP queries from being read

**Found by** the [check on real machines](../machine-check.md#other-findings). A server of one core that rebuilt a zone left 147 queries over TCP unanswered within 14 s, and answered all over UDP.

**Reproduction.** A server with `limits.lookups_per_second = 1000` got 1,100 queries a second over UDP from one address, and 10 over TCP, each on a new connection.

| TCP queries | No response within 3 s, of 200 |
| --- | --- |
| From the same network | 105 |
| From another network | 0 |
| From the same network, with the fix | 0, and none took over 200 ms |

**Cause.** The fix of [D1](D1-tcp-starves-udp.md) reads a connection only while its network has used less than half of its cost quota. UDP queries add to the same cost, and
may use the whole quota, or more in `limits.exempt_networks`. They could thus keep the connections waiting for the whole overload, including the retries after TC.

**Fix.** The cost that connections cause is also counted by itself. A connection is read while that is less than a quarter of its network's cost.

**Cost.** 256 KiB for each front end. A network at its quota loses as many more UDP queries as its connections get: 2,189 of 22,000 failed in that run, against 2,112.
Beside 64 pipelined connections of another client, 100% of 4,000 UDP lookups a second were in time before and after the fix.

**Not shown.** That this was the cause on the real machine is inferred from the symptom, and from the one address that all its clients had. Three runs repeated the rebuild without the fix: 100,000 signed
names, `GOMAXPROCS=1`, 2 or 4 busy processes on the server's core, and 200 to 3,000 UDP queries a second. Up to half of the TCP queries took over 200 ms, but none timed out. Those runs had no updates.

**Test.** `TestConnectionKeepsAShareBesideTheUDPQueriesOfItsNetwork` fails without the fix.
