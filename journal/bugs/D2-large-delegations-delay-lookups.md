# D2: delegations with many hosts made other lookups late

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** Each lookup fetched and scanned the whole stripe, and the admission counted queries and not their cost.

**Fix.** Such a delegation is [split](../large-delegations.md), and the admission shares the capacity by cost.

**Measured.** At 6,000 such queries a second, 19% to 22% of the other lookups were in time with a6faf98, and 100% are now.
The load case ran three times for each build, alternately, on five cores of an otherwise idle AMD EPYC, beside three other cases.

**Cost.** The referral depends on more groups, which is N117.

**Test.** `TestReferralReadsOnlyItsHostsOfALargeDelegation`. It fails if stripes are not split for their number of names.
