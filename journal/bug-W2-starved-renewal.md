# W2: busy names starved the renewal, and signatures expired on slow disks

**Found by** the project's CI, in `TestSignedZoneStaysValid` and `TestSignaturesAreRenewedWithTwoServersDown`.

**How it showed.** With slow syncs and concurrent updates, signatures of 20 s and 40 s expired.

**Cause.** A renewal swapped whole values, which never succeeds on one that changes in every round of writes, and one failed batch ended the pass.

**Fix.** From format 3 on, the leader replaces the signatures of each unchanged RRset, and a pass continues after a failure. [renewal.md](renewal.md) has the
options and their cost. Both tests were run again, once each, with syncs of 80 ms, and passed. The body of the first is that of the last release.

**Tests.** Those two, `TestRenewalSucceedsOnAStripeThatChangesConstantly` and `TestPassContinuesAfterAFailedRenewal`.
