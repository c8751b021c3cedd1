# A4: `restore --accept-incomplete` failed for a signed zone

**Found by** the review of format 2.

**How it showed.** The restore ended with "the NSEC3 chain is broken".

**Cause.** The restore checked the saved chain, which lacks the names of the missing shards, although it signs the zone again.

**Fix.** The work on format 3 ignores the saved DNSSEC records of a zone that the cluster signs. A zone that was signed elsewhere is restored
unsigned, with a note. It costs nothing.

**Test.** `TestIncompleteBackupOfSignedZoneRestores` has the original case on real processes, with and without the apex.
