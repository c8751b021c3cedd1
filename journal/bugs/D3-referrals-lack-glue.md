# D3: referrals lacked their sibling glue if providers had many hosts

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** The provider's whole stripe arrived too late for an optional read.

**Fix.** It is that of [D2](D2-large-delegations-delay-lookups.md).

**Measured.** With two servers down, p99 was 106 ms, 163 ms and infinite with a6faf98, and is now 25 to 48 ms. The share of missing glue was not measured again.
The load case ran three times for each build, alternately, on five cores of an otherwise idle AMD EPYC, beside three other cases.

**Cost.** See D2.

**Test.** `TestReferralReadsOnlyItsHostsOfALargeDelegation`. It fails if stripes are not split for their number of names.
