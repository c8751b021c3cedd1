# N299: a deletion by the previous release made a restore fail

**Found by** the independent check of the restore fixes. A zone that is signed elsewhere was imported again between a backup and its deletion.
The restore was refused because of the serial of a zone that the previous release had deleted before the backup.

**Cause.** That release records no zone ID. The upper bound of [N282](N282-outdated-deletion-refuses-a-restore.md) comes from the next deleted zone, and so exceeded the saved ID.

**Fix.** The manifest has the storage format. The previous release deletes no zone at format 3, so its deletions precede each of the cluster's backups at that format.

**Limit.** A backup at format 2 has only the upper bound. `--with-keys` overrides the refusal.

**Cost.** The manifest and the record of a deletion each have a new optional field.

**Test.** `TestDeletionWithoutAnIDBlocksOnlyTheRestoreOfAnEarlierZone`. `TestKnownBugN299EarlierDeletionRefusesABackupAtFormat2` shows the limit, and is expected to fail.
