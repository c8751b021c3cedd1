# J20: sibling glue, CNAME records and wildcards took up to three round trips (partly fixed)

**Found by** the runs on real machines, and the review of documented limits.

**How it showed.** p99 under attack was 250 ms on 600 servers, and 328 ms across sites.

**Cause.** Each stripe that an answer needs was known only after the quorum read of the previous one.

**Fix.** From storage format 3 on, a fragment carries a hint of the stripes that its answers need, and the first reply starts their reads. A flagged
anchor is read together with the name. With 120 ms between all processes, a member then answers every kind within 200 ms at p99. See [one-round
lookups](one-round-lookups.md).

**What remains.** The hint is early only if a member is near. Through a gateway that was 120 ms from every server, p99 was 246 ms for a CNAME record,
382 ms for two, and 243 ms for a referral with sibling glue, in one run. Addresses and wildcards took one round trip.

**Why no protocol can remove it.** Let every pair of processes be 120 ms apart, so that a message takes 60 ms. Only the members of a name's group know its target, and
the target's current value needs replies from three members of its own group. A chain of two CNAME records thus takes at least four messages in sequence: from the gateway to the
first group, to the second, to the third, and back. That is 240 ms. One CNAME record could take 180 ms, if members forwarded reads and others replied to the gateway,
which is a new protocol. A cache of hints would help only names that the gateway has seen lately, and copies of the targets would have to change with every update. Neither was built.

**Cost.** The bytes of the hint in each fragment, and needless reads after an outdated hint.

**Tests.** `TestLockedStripesTakeOneRound`, which fails if hints are ignored, and `TestEveryKindOfAnswerTakesOneRoundTrip`.
