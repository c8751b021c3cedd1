# N105: one bogus serial stopped a secondary zone for good

**Found by** the independent check of clients and connectors.

**Symptom.** BIND loaded a serial with one wrong signature, and then a valid one. The cluster stayed at the serial before both.

**Cause.** Every incremental transfer begins with the bogus delta, which is verified alone unless its correction is already queued.

**Fix.** If the primary has a later serial than the bogus one, the zone is transferred whole, and that content is verified.

**Cost.** While the primary is two or more bogus serials ahead, each retry is a full transfer.

**Test.** `TestBogusSerialDoesNotBlockALaterOne`.
