# N87: after a restore, a resent update undid a later one

**Found by** the independent check of the protocols. A client's clock was 20 s ahead. Its update was overwritten, a backup was restored
into a new cluster, and a copy of the first message was applied there.

**Cause.** The new cluster has no receipts, so it refused messages that were signed before the end of the backup. That compared the
client's clock with that of the machine that made the backup.

**Fix.** The manifest records the highest expiry among the receipts, which the shards report when a backup publishes its barriers. A restore
into another cluster makes it the `ExpiryFloor`. No clock is involved. It needs format 3, and a backup that has the field.

**Backups without that field.** An earlier release and format 1 record no expiry, and a cluster at format 2 cannot store one. The restore then assumes
that a client was 300 s ahead, which is the most that TSIG accepts, and refuses the signatures up to 300 s after the backup, but at most up to the present.
This relies on the backup's time, which in the first release is that of its start.

**What remained.** If such a backup is restored within 5 minutes, a client whose clock is ahead by more than the backup's age is not covered. `cluster upgrade` from format 1
has the same gap. A message that was applied earlier with a clock 100 s ahead has the same bytes as a new one that is signed 100 s later, and nothing
that is stored distinguishes them. These attempts were not kept at first:

| Attempt | Result |
| --- | --- |
| Refuse every signature up to 300 s after the upgrade | It closes the gap, but every DNS update fails for 5 minutes, and so does `TestCopyOfAnUpdateIsNotAppliedAfterTheUpgrade`. |
| Let the command wait 300 s first | It exceeds the command's timeout. The zones accept updates meanwhile, so a copy is still applied during the wait. |
| Let `restore` wait until the backup is 300 s old | It closes the gap, but caused [N297](N297-restore-waits-for-minutes.md). |

**Cost.** If a backup is restored elsewhere within 10 minutes, a new message gets SERVFAIL until its signature expires later than all those
before the backup. With correct clocks and equal fudge values that adds no wait.
After the restore of a backup without the field, a client whose clock is behind gets SERVFAIL until that clock passes the limit.

**Tests.** `TestRestoreRefusesACopyFromAClientWhoseClockIsAhead` and `TestRestoreWithoutReceiptsRefusesACopyFromAClientWhoseClockIsAhead`.

## The final fix

Nothing cheaper is safe, so the first attempt is now the [design](../receipt-floor.md). `cluster upgrade` from format 1 refuses the signatures up to 300 s after it, and the restore of an archive
without the field those up to 300 s after the backup. Neither command waits for that. The front ends also refuse every update between the rise of the format and that step,
which an interruption could skip before.

**Cost.** DNS updates get SERVFAIL for 5 minutes after that upgrade, and until such an archive is 5 minutes old, unless `--max-clock-lead` is lower.

**Tests.** `TestCopyFromAClockThatIsAheadIsNotAppliedAfterTheUpgrade`. `TestRestoreWithoutReceiptsRefusesACopyFromAClientWhoseClockIsAhead` now uses the full lead at every age. It and
`TestRestoreOfANewArchiveWithoutReceiptsMeetsAShortTimeout` send their new update after the 5 minutes, and the other tests of that upgrade and of such archives pass `--max-clock-lead=0s`.
