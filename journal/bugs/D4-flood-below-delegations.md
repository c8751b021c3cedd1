# D4: random labels below existing delegations passed the admission

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** The test for an existing name saw only the stripe's key.

**Fix.** The [admission by delay](../admission-by-delay.md) also judges the labels below a delegation.

**Measured.** 12% to 17% of the ordinary lookups were in time with a6faf98, and 100% are now.
The load case ran three times for each build, alternately, on five cores of an otherwise idle AMD EPYC, beside three other cases.

**Cost.** None is known.

**Test.** `TestResolversThatCarryAFloodKeepTheirExistingNames`. It fails if the labels below a delegation are not judged.
