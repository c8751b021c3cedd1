# N297: the restore of a new backup of the previous release waited for 5 minutes

**Found by** the independent check of the restore fixes. `restore --timeout 60s` failed with nothing restored, and without a timeout a deleted zone stayed down.

**Cause.** A fix of [N87](N87-replay-after-restore.md) waited until a backup without a receipt expiry was 300 s old. Two upgrade tests hid that, because they moved the manifest's times back.

**Fix.** The wait is undone. The restore refuses the signatures up to 300 s after the backup, but at most up to the present, which takes about 3 s.

**Rejected.** A restore could end at once, and refuse the possible copies only in the restored zones. Every new update is such a possible copy, so those zones would
accept none for 5 minutes. A backup of an earlier release identifies no cluster, so even the cluster that has its receipts could not be exempt.

**Cost.** N87 is open again for a restore within 5 minutes of such a backup.

**Tests.** `TestRestoreOfANewArchiveWithoutReceiptsMeetsAShortTimeout`. The upgrade tests restore the unmodified archives of the releases.
