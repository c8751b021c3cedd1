# D1: one client's TCP connections starved a server's UDP lookups

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** Queries over TCP had no budget or share.

**Fix.** With [admission by delay](../admission-by-delay.md), a connection above its network's quota waits.

**Measured.** Beside 64 pipelined connections, 0.3% of the UDP lookups were in time with a6faf98, and 100% are now.
The load case ran three times for each build, alternately, on five cores of an otherwise idle AMD EPYC, beside three other cases.

**Cost.** Such a connection is slowed during an overload.

**Test.** `TestConnectionAboveItsQuotaWaitsAndLosesNothing`. It fails if no connection has to wait.
