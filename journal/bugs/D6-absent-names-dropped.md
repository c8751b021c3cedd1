# D6: the admission dropped nonexistent names while CPU time was free

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** The budget for names ignored spare capacity and sources.

**Fix.** It is that of [D5](D5-new-networks-dropped.md).

**Measured.** The original load was not repeated.

**Cost.** See D5.

**Test.** `TestSteadyLoadOfUnknownNamesIsLookedUp`. It fails if the quotas apply without a queue.
