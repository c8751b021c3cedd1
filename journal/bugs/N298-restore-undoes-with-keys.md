# N298: a restore without `--with-keys` replaced the KSK

**Found by** the independent check of the restore fixes. A cluster had two of its own backups from before `cluster upgrade`, with different keys.
`restore --replace --with-keys` of the older one and then `restore --replace` of the newer one left it with the newer KSK.

**Cause.** The first restore stored the record of the older backup, so the cluster looked like a standby that awaits a later one. The fix of
[N269](N269-older-keys-stop-a-standby.md) prevented that only if the catalog had a newer record with the cluster's ID. The previous release writes no ID, and format 2 stores no record.

**Fix.** If a backup is the cluster's own or has no ID, `--with-keys` stores its record with the time of the restore. No existing backup then counts as newer.
So does a restore that keeps keys without such a record, because a `--with-keys` before `cluster upgrade` leaves none.

**Cost.** A standby of the previous release then follows only the backups that are made after that restore. For the others, `restore` says that it keeps the served keys.

**Tests.** `TestOwnBackupFromBeforeTheUpgradeDoesNotUndoWithKeys`, `TestOwnBackupDoesNotUndoWithKeysFromBeforeTheUpgrade` and `TestStandbyClusterFollowsThePreviousReleaseAfterWithKeys`.
