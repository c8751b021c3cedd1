# D8: a catch-up made lookups late

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** Its pages were not paced.

**Fix.** It is that of [D7](D7-rebuild-storm.md).

**Measured.** 47% to 77% of the lookups were in time with a6faf98, and 100% are now, with a p99 of 28 to 46 ms.
The load case ran three times for each build, alternately, on five cores of an otherwise idle AMD EPYC, beside three other cases.

**Cost.** The catch-up took 3 s, and now takes 4 to 6 s.

**Test.** `TestCatchUpFollowsThePaceOfABusyLeader`. It fails if the leader asks for no pause, which the test of D7 does not notice.
