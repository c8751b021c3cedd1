# N87: after a restore, a resent update undid a later one

**Found by** the independent check of the protocols. A client's clock was 20 s ahead. Its update was overwritten, a backup was restored
into a new cluster, and a copy of the first message was applied there.

**Cause.** The new cluster has no receipts, so it refused messages that were signed before the end of the backup. That compared the
client's clock with that of the machine that made the backup.

**Fix.** The manifest records the highest expiry among the receipts, which the shards report when a backup publishes its barriers. A restore
into another cluster makes it the `ExpiryFloor`. No clock is involved. It needs format 3, and a backup that has the field.

**What remains.** `cluster upgrade` from format 1 has the same gap, and no receipts to take a limit from. Only refusing every update for
300 s would close it.

**Cost.** If a backup is restored elsewhere within 10 minutes, a new message gets SERVFAIL until its signature expires later than all those
before the backup. With correct clocks and equal fudge values that adds no wait.

**Test.** `TestRestoreRefusesACopyFromAClientWhoseClockIsAhead`.
