# N269: a standby cluster stopped following keys after `--with-keys` of an older backup

**Found by** the independent check of the fix of N253. A standby cluster restored a backup, and then one from before a KSK rollover with `--with-keys`. The restore of a third, later backup kept the retired KSK.

**Cause.** The restore kept the record of the newer backup. That did not match the restored keys, so the next restore took them for the cluster's own change.

**Fix.** The commit of the import stores the record of the archive whose keys it takes, as in [N253](N253-interrupted-restore-stops-following-keys.md).
Only a newer record of the cluster's own backups stays, so that a later restore of records does not undo a deliberate return to older keys.

**Cost.** This missed the own backups from before format 3, which is [N298](N298-restore-undoes-with-keys.md).

**Test.** `TestOnlyAStandbyClusterFollowsKeysAfterWithKeysOfAnOlderBackup`.
