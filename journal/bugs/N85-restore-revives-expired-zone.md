# N85: a restore served an expired secondary zone again

**Found by** the comparison with public reports of other systems' failures.

**How it showed.** After a backup and a restore, an expired zone was answered for a further EXPIRE time.

**Cause.** The archive lacked the time of the last refresh, and the follower takes a zone without one as just transferred.

**Fix.** The archive has that time. The restore stores it under the new zone ID before the commit, and commits the zone as expired if it is, so
no query is answered in between. For an older archive, the time of the backup stands in.

**Cost.** One read in the backup and one write in the restore for each secondary zone. A secondary from a backup older than its EXPIRE time gets
SERVFAIL until its first refresh.

**Test.** `TestRestoreIsNoRefreshOfASecondaryZone`.
