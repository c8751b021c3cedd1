# W2: busy names starved the renewal, and signatures expired on slow disks

**Found by** the project's CI, in `TestSignedZoneStaysValid` and `TestSignaturesAreRenewedWithTwoServersDown`.

**How it showed.** With slow syncs and concurrent updates, signatures of 20 s and 40 s expired.

**Cause.** A renewal swapped whole values, which never succeeds on one that changes in every round of writes, and one failed batch ended the pass.

**Fix.** From format 3 on, the leader replaces the signatures of each unchanged RRset, and a pass continues after a failure. [renewal.md](../renewal.md) has the
options and their cost. Both tests were run again, once each, with syncs of 80 ms, and passed. The body of the first is that of the last release.

**A second cause.** One later run of the second test, on 32 cores with a load average above 150, served one expired signature. Updates took up to 7 s. Three
passes in turn failed at a write that timed out, and each failure moved the maintainer to another server 5 s later. A renewal is now repeated for up to 30 s
after such a timeout. That load was not reproduced, so only the unit test shows the gain.

**Tests.** Those two, `TestRenewalOutlastsWritesThatTimeOut`, `TestRenewalSucceedsOnAStripeThatChangesConstantly` and `TestPassContinuesAfterAFailedRenewal`.
