# N117: the referral of a split delegation needs the group of each of its name servers

**Found by** the independent check of the core. **It is open, and no fix has been attempted.**

**Symptom.** A delegation with many hosts gets SERVFAIL while the group of any of its own name servers has no quorum, although its own group is healthy. At storage
format 2 it was one stripe, and was answered.

**Cause.** Format 3 splits such a delegation, so that a customer's referral reads only one host. That also moves the delegation's required glue into other stripes.

**Options.** Omitting the glue would be a wrong answer (RFC 9471). Keeping the delegation whole would bring back D2 and D3. The glue of its own name servers could
stay in the split point's stripe, which needs a new rule for routes.

**Test.** `test/knownbugs/split_delegation_needs_every_group.py` is expected to fail.
