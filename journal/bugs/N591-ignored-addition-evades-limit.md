# N591: an ignored addition let a key delete any number of names

Three testers found it. For each name, one update deleted the NS records, added a CNAME record, added an NS record, and deleted the CNAME record. 100 delegations vanished, and none was counted.

**Cause.** The count took every addition for a replacement. RFC 2136 ignores one that conflicts with a CNAME record.

**Fix.** No addition offsets a deletion at a name that gets two types that conflict. The first fix knew only CNAME records ([N702](N702-dname-evades-limit.md)). Without that mix an addition of a stored type is never ignored, because the stored records show that nothing conflicts with it.
Applying the update to the records that were read was rejected: it would let two concurrent updates each delete one of two records for free.

**Cost.** None for an update that makes sense.

**Test.** `TestWhatCountsAsADeletion`.
