# N116: a DNAME record at a delegation stopped a secondary zone

**Found by** the independent check of clients and connectors.

**Symptom.** BIND accepted a DNAME record beside the NS records of a delegation. Both kinds of transfer then failed, and the zone expired.

**Cause.** The rule against that pair applied to every stripe, and not only to new input.

**Fix.** Transfers from a primary, restores and rebuilds allow the pair, and so does an update of other records in the stripe. The cut hides the DNAME record.
An update or an ordinary import still cannot create it.

**Cost.** None.

**Test.** `TestDNAMEAtAZoneCutIsFollowed`, for both kinds of transfer.
