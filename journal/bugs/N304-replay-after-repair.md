# N304: after a repair, a resent update undid a later one

**Found by** the independent check of the restore fixes, by reading. On processes, a client's clock was 120 s ahead. After a backup, three lost disks, `shard recover`
and `restore --repair`, 10 of 20 copies of its updates were applied again.

**Cause.** The restore of a cluster's own backup assumed that the receipts still exist if any shard reports a late enough expiry. The members that lost their disks have none.

**Fix.** If a restored zone is damaged, the restore raises `ExpiryFloor` as it does for the backup of another cluster. All 20 copies then get SERVFAIL.

**Limit.** It needs format 3 and a backup with a receipt expiry. The updates after the backup, and the other ways to end the damage, are [N309](N309-later-update-replayed-after-repair.md).

**Cost.** That of [N87](N87-replay-after-restore.md), if the backup is less than 10 minutes old.

**Test.** `TestRepairRefusesTheSignaturesOfTheClustersOwnBackup`.
