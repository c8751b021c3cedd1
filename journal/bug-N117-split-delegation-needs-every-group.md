# N117: the referral of a split delegation needs the group of each of its name servers (partly fixed)

**Found by** the independent check of the core.

**Symptom.** A delegation with many hosts gets SERVFAIL while the group of any of its own name servers has no quorum, although its own group is healthy. At storage
format 2 it was one stripe, and was answered.

**Cause.** Format 3 splits such a delegation, so that a customer's referral reads only one host. That also moves the delegation's required glue into other stripes.
It did so from 17 hosts on, where the whole stripe costs little.

**Fix.** A delegation with a name server below its cut stays whole until its other hosts take 3 KiB, which is about 250 hosts. The finder's script is just below that size.

**What remains.** Larger delegations still have the bug. These options were considered:

| Option | Result |
| --- | --- |
| Never split such a delegation | Built and measured, once for each size, on 4 cores. It brings back D2 with every server up. Beside 6,000 queries a second for delegations with 4,000 hosts, 3.5% of the other lookups were in time, against 100% with the split. Beside 8,000 for 500 hosts, 96.8% were. That is worse than N117, which needs a group without a quorum. |
| Omit the unavailable glue | It is a wrong answer (RFC 9471). |
| Mirror the glue | The catalog lists only some split points, and each update of that glue would need three groups. Not built. |
| Keep the glue in the split point's stripe | A marker never changes, but the NS records do. A copy would have to be written by each update of a host, and ignored by transfers, journals and digests. Not built. |

**Cost.** A referral that names a host of such a delegation reads up to 3 KiB.

**Tests.** `TestReferralWithManySmallHostsNeedsOnlyTheShardOfItsDelegation` fails without the fix. `test/knownbugs/split_delegation_needs_every_group.py` has 1,000
hosts, and is expected to fail. Three tests that need a split delegation now have larger hosts: the simulator's workload `Answers`, the hosted registers of the fault
tests, and `TestSplitPointsOfASignedZoneCanBeDelegated`.
