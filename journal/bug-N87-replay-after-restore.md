# N87: after a restore, a resent update undid a later one

**Found by** the independent check of the protocols. A client's clock was 20 s ahead. Its update was overwritten, a backup was restored
into a new cluster, and a copy of the first message was applied there.

**Cause.** The new cluster has no receipts, so it refused messages that were signed before the end of the backup. That compared the
client's clock with that of the machine that made the backup.

**Fix.** The manifest records the highest expiry among the receipts, which the shards report when a backup publishes its barriers. A restore
into another cluster makes it the `ExpiryFloor`. No clock is involved. It needs format 3, and a backup that has the field.

**Backups without that field.** An earlier release and format 1 record no expiry, and a cluster at format 2 cannot store one. The restore then assumes
that a client was 300 s ahead, which is the most that TSIG accepts. It waits until the backup is that old, and refuses the signatures up to then. Refusing
them at once would fail the updates of every other zone. This relies on the backup's time, which in the first release is that of its start.

**What remains.** `cluster upgrade` from format 1 has the same gap. A message that was applied before the upgrade with a clock 100 s ahead has the same bytes
as a new one that is signed 100 s later, and format 1 has stored nothing that distinguishes them. Two attempts were not kept:

| Attempt | Result |
| --- | --- |
| Refuse every signature up to 300 s after the upgrade | It closes the gap, but every DNS update fails for 5 minutes, and so does `TestCopyOfAnUpdateIsNotAppliedAfterTheUpgrade`. |
| Let the command wait 300 s first | It exceeds the command's timeout. The zones accept updates meanwhile, so a copy is still applied during the wait. |

**Cost.** If a backup is restored elsewhere within 10 minutes, a new message gets SERVFAIL until its signature expires later than all those
before the backup. With correct clocks and equal fudge values that adds no wait. The restore of a backup without the field waits for up to 5 minutes.
Two upgrade tests therefore move the times in the release's manifest back by 300 s.

**Tests.** `TestRestoreRefusesACopyFromAClientWhoseClockIsAhead` and `TestRestoreWithoutReceiptsRefusesACopyFromAClientWhoseClockIsAhead`.
`TestKnownBugN87CopyFromAClockThatIsAheadIsAppliedAfterTheUpgrade` is expected to fail.
