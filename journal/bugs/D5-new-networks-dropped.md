# D5: the admission dropped new networks while CPU time was free

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** The budget for sources ignored spare capacity.

**Fix.** The [admission by delay](../admission-by-delay.md) refuses nothing until a queue stands.

**Measured.** After a failover, 68% to 86% of the new resolvers' lookups were in time with a6faf98, and 100% are now.
The load case ran three times for each build, alternately, on five cores of an otherwise idle AMD EPYC, beside three other cases.

**Cost.** A flood below the capacity is always looked up.

**Test.** `TestNothingIsRefusedBelowTheCapacity`. It fails if the quotas apply without a queue.
