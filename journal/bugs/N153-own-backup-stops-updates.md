# N153: a restore of the cluster's own backup stopped the updates of every zone

**Found by** the independent check of the fix of [N87](N87-replay-after-restore.md), which had caused it. If one client had a clock that was ahead,
or a larger fudge, every other client got SERVFAIL for minutes after the restore of one zone from a fresh backup.

**Cause.** The restore compared the manifest's expiry with the highest one that it knew of in the cluster. Its process had published nothing yet,
so it knew only the catalog's older value, and took the cluster for one that lacks the receipts. The test of N87 had used one process for both commands.

**Fix.** The comparison follows the restore's first publication, in which every shard reports its receipts.

**Cost.** None.

**Test.** `TestRestoreOfTheClustersOwnBackupRefusesNoNewUpdate`.
