# A2: NXDOMAIN failed validation after a deletion

**Found by** the review of format 2.

**How it showed.** For up to a second after the name that covered the wildcard was deleted, its NXDOMAIN held its own NSEC3 record.

**Cause.** The cached proof about the wildcard was never compared with the fresh one about the name.

**Fix.** The work on format 3 compares the records of a proof, and reads them again if they contradict each other. That costs a second read in this case only.
The original case passes on real processes. [N133](N133-denial-with-deleted-owner.md) was a gap in that fix.

**Test.** `TestNameErrorHasNoRecordOfTheDeletedName`.
