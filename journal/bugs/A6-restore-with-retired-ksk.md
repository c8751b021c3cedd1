# A6: a restore yielded a zone that did not validate

**Found by** the review of format 2.

**How it showed.** After a backup, a KSK rollover, the zone's deletion and a restore, Unbound gave SERVFAIL, and `status` said `healthy`.

**Cause.** The deletion discarded the public state of the keys, so the restore could only use the retired KSK.

**Fix.** The work on format 3 keeps the keys of the last 128 deleted zones, warns until the present keys are in a backup, prints the DS records
of each restored zone, and has `restore --zone`. The private keys of deleted zones now also reach new signers (N95).

**Cost.** Up to 128 further entries in the catalog.

**Test.** `TestRestoreUsesTheNewestKeys` has the original case on real processes.
