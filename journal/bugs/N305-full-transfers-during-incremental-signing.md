# N305: a secondary zone took a full transfer for each serial while its primary signed it

**Found by** the independent check of the fixes of N261, N278 and N283.

**How it showed.** BIND 9.18 signs a zone in increments, and gives the apex its NSEC or NSEC3PARAM record near the end. Signing 900 names with NSEC3 caused 16 full transfers.
The previous release refused these serials altogether.

**Cause.** A full transfer stores a zone as unsigned if its SOA record is signed but its apex announces no chain. For an incremental transfer, `indexChanges` took the same
error of `FindChain` for a change of the chain.

**Fix.** Both now treat such an apex as unsigned. The same signing takes one full transfer.

**Cost.** None.

**Test.** `TestIncrementalSigningNeedsOneFullTransfer`.

**Refusals that remain.** The check began with a secondary zone that stopped following when BIND changed from NSEC3 to NSEC under updates. The previous release stops there too.
In each of these cases, `dnssec-verify` rejected the zone and `delv` rejected an answer of BIND itself:

| Change at BIND 9.18.49, under updates | Defect | The cluster resumed after |
| --- | --- | --- |
| From NSEC3 to NSEC | Some NSEC records name the zone's first name below the apex as the next. | The primary built an NSEC3 chain. |
| First signing, or opt-out through NSEC3PARAM | A name that is updated meanwhile lacks its signatures or its chain record. | The primary updated or deleted those names. |

The previous release followed the second kind of zone, because it checked neither signatures nor names. Accepting it in place of an unsigned zone was considered and rejected:
once the parent has the DS record, the chain would deny a name that exists, which is N261.
