# J20: sibling glue, CNAME records and wildcards took up to three round trips (partly fixed)

**Found by** the runs on real machines, and the review of documented limits.

**How it showed.** p99 under attack was 250 ms on 600 servers, and 328 ms across sites.

**Cause.** Each stripe that an answer needs was known only after the quorum read of the previous one.

**Fix.** From storage format 3 on, a fragment carries a hint of the stripes that its answers need, and the first reply starts their reads. A flagged
anchor is read together with the name. With 120 ms between all processes, a member then answers every kind within 200 ms at p99. See [one-round
lookups](../one-round-lookups.md).

**What remains.** The hint is early only if a member is near. Through a gateway that was 120 ms from every server, p99 was 246 ms for a CNAME record,
382 ms for two, and 243 ms for a referral with sibling glue, in one run. Addresses and wildcards took one round trip.

**Why no protocol can remove it.** Let every pair of processes be 120 ms apart, so that a message takes 60 ms. Only the members of a name's group know its target, and
the target's current value needs replies from three members of its own group. A chain of two CNAME records thus takes at least four messages in sequence: from the gateway to the
first group, to the second, to the third, and back. That is 240 ms. One CNAME record could take 180 ms, if members forwarded reads and others replied to the gateway,
which is a new protocol. Copies of the targets would have to change with every update. Neither was built.

**The attempt** was a cache of hints. A read loop kept up to 65,536 hints that had taken over 50 ms to arrive, and started their reads together with the next read of that stripe. The table has one
run of each build, through a gateway that was 120 ms from five servers.

| Queries | Present code | With the cache |
| --- | --- | --- |
| One CNAME record, repeated: p99 | 249 ms | 125 ms |
| One chain of two, repeated: p99 | 370 ms | 128 ms |
| One referral with sibling glue, repeated: p99 | 252 ms | 127 ms |
| 100,000 CNAME records with a Zipf distribution, 3,000 queries after as many: p99 | 249 ms | 247 ms |
| The same: share over 200 ms | 100% | 41% |

It was not kept. It would pass the test of this bug, which repeats one name, but p99 stays above the promise wherever over 1% of the lookups are the first for such a name.

**Cost.** The bytes of the hint in each fragment, and needless reads after an outdated hint.

**Tests.** `TestLockedStripesTakeOneRound`, which fails if hints are ignored, and `TestEveryKindOfAnswerTakesOneRoundTrip`.
