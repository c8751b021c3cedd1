# N282: an irrelevant deletion made a restore fail

**Found by** reading the restore's checks. Unit tests show both cases.

**How it showed.** The restore of a deleted zone that is signed elsewhere was refused with "the serial goes from", although the archive had the zone's last serial.

**Cause.** The restore compares the archive with each deletion since the backup. A refused deletion of a protected zone left a record too.
And a record of the previous release has no zone ID, so it counted as later than every backup.

**Fix.** A deletion checks the protection before it writes its record. A new record gives those without an ID an upper bound, since they precede its zone.

**Limit.** A backup of another cluster or an earlier release cannot be ordered against the deletions, so all of them count. So does the record of a deletion
that fails for another reason, because it must be written first. `--with-keys` overrides the refusal.

**Cost.** A deletion reads the catalog once more.

**Tests.** `TestRefusedDeletionDoesNotBlockARestore` and `TestDeletionWithoutAnIDBlocksOnlyTheRestoreOfAnEarlierZone`.
