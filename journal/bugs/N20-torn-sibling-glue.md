# N20: one referral showed half of an update in its sibling glue

**Found by** the independent check of recorded histories.

**How it showed.** With one group 15 ms away, 7 of 1,640 referrals had different addresses for name servers that each update had changed together.

**Cause.** A lookup compared optional stripes with required ones, but not with each other.

**Fix.** `requestDisjoint` compares every pair of stripes that the answer uses. Glue whose second read is late is left out.

**Cost.** A further read of glue that has changed during the lookup.

**Tests.** `TestSiblingGlueOfSeveralStripesIsOneState`, which fails with the former comparison.
