# J20: sibling glue, CNAME records and wildcards took up to three round trips (partly fixed)

**Found by** the runs on real machines, and the review of documented limits.

**How it showed.** p99 under attack was 250 ms on 600 servers, and 328 ms across sites.

**Cause.** Each stripe that an answer needs was known only after the quorum read of the previous one.

**Fix.** From storage format 3 on, a fragment carries a hint of the stripes that its answers need, and the first reply starts their reads. A flagged
anchor is read together with the name. With 120 ms between all processes, a member then answers every kind within 200 ms at p99. See [one-round
lookups](one-round-lookups.md).

**What remains.** The hint is early only if a member is near. Through a gateway that was 120 ms from every server, p99 was 281 ms for a CNAME record,
400 ms for two, and 258 ms for a referral with sibling glue, in one run on a busy machine. Addresses and wildcards took one round trip. A cache of
hints would help only popular names, and was not built.

**Cost.** The bytes of the hint in each fragment, and needless reads after an outdated hint.

**Tests.** `TestLockedStripesTakeOneRound`, which fails if hints are ignored, and `TestEveryKindOfAnswerTakesOneRoundTrip`.
