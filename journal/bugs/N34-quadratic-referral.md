# N34: eight queries a second for one large delegation took a front end out of service

**Found by** the independent check of updates.

**Symptom.** A key that was limited to one delegation gave it 2,000 NS records and 18,000 hosts. Each referral then took 0.4 s of CPU time, and over 90% of
the front end's other lookups were late.

**Cause.** `writeGlue` scanned the whole stripe once for each name server. Servers without addresses never fill the message, so nothing ended the loop.

**What did not suffice.** Storage format 3 splits a delegation with many hosts, and the original script passed with that alone. But the hosts that the
delegation names do not count towards a split. With 3,000 name servers that own five other types each, 346 of 400 lookups were still late. A stripe of
an earlier format also stays whole until its next update.

**Fix.** Once an answer has scanned 64 KiB for glue, it indexes each further stripe by owner in one pass. No lookup of either script is late.

**Cost.** A referral that exceeds that bound allocates its index. Ordinary referrals take the earlier path, and `TestAnswerDoesNotAllocate` still holds.

**Test.** `TestReferralCostFollowsTheStripeSize` counts the scanned bytes, which are 134 MB for a stripe of 90 KB without the index.
