# N120: a split delegation lacked glue that a nested zone covers

**Found by** the independent check of clients and connectors, from a lead of the check of updates.

**Symptom.** A delegation with 200 hosts named a server within another zone that the cluster serves. Its referral had no glue, and no TC flag.

**Cause.** The server's name was routed through the catalog, which found the nested zone. The answer then searched only the stripe of the cut, which holds no host once it is split.

**Fix.** Required glue is routed within the answering zone.

**Cost.** That referral reads the host's stripe.

**Test.** `TestSplitDelegationKeepsGlueThatANestedZoneCovers`.
