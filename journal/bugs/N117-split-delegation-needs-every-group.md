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
| Mirror the glue | Built for imports and measured; see below. Not kept. |
| Keep the glue in the split point's stripe | A marker never changes, but the NS records do. A copy would have to be written by each update of a host, and ignored by transfers, journals and digests. An earlier process of format 3 would change the host alone, and the copy would be a wrong answer. Not built. |
| Give the hosts keys in the shard of their delegation | It would keep D2 fixed, and also cover the names below the cut. An earlier process of format 3 would read other keys and answer wrongly, so it needs a new storage format. Not built. |

**The mirrors.** The import added the stripes of a split delegation's own name servers to `Layout.MirroredMarkers`, which every process of format 3 already honors. The split, and so the fix of D2, stayed.
Each delegation had 4 name servers and 1,000 hosts, and one of the two groups of 10 servers had no quorum. The table counts the successes for the delegations of the healthy group, in one run each.

| Delegations in the zone | Build | Referrals for the cut | Referrals for `www` below it | Updates of the glue |
| --- | --- | --- | --- | --- |
| 12 | Present | 0 of 8 | 0 of 8 | 13 of 32 |
| 12 | Mirrors | 6 of 6 | 0 of 6 | 0 of 24 |
| 64 | Present | 1 of 30 | 1 of 30 | 53 of 120 |
| 64 | Mirrors | 10 of 36 | 3 of 36 | 44 of 144 |

The list holds 64 names, which is 16 such delegations. A longer one would stop the mirrors of later split points, by a rule of the catalog's log that all replicas must share. A name below the cut also needs the
group of its own stripe, and mirrored glue cannot be updated in the outage at all. The mirrors thus repair a small part of the bug, and add a fault of their own.

**Cost.** A referral that names a host of such a delegation reads up to 3 KiB.

**Tests.** `TestReferralWithManySmallHostsNeedsOnlyTheShardOfItsDelegation` fails without the fix. `test/knownbugs/split_delegation_needs_every_group.py` has 1,000
hosts, and is expected to fail. Three tests that need a split delegation now have larger hosts: the simulator's workload `Answers`, the hosted registers of the fault
tests, and `TestSplitPointsOfASignedZoneCanBeDelegated`.
