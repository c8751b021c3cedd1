# N194: `zone undo` missed a deletion and a new registration within one serial

**Found by** the second independent check of the operator's tools, as a lead. A unit test reproduced it.

**How it showed.** After the range, a domain was deleted and registered again with the same name servers, and both updates got one serial. The command gave it the former owner's DS record.

**Cause.** The command read each serial as an incremental transfer does, without the changes that cancel out.

**Fix.** A delta also lists the records that were removed and added under one key, and the command takes them as later changes. A split moves records between keys, and so does not count.

**Limit.** One update that deletes the NS records and adds the same ones changes nothing, and was in no history until [N581](N581-diff-reverts-an-update-without-an-effect.md), whose fix also replaced this one. A split between the deletion and the registration was [N220](N220-undo-misses-a-registration-after-a-split.md).

**Cost.** 17 bytes of temporary memory, plus padding, for each record of a delta that is decoded.

**Test.** `TestDomainThatIsRegisteredAgainWithinOneSerialGetsNoOldDS`.
