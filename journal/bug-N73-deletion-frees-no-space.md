# N73: deleting a zone freed no space on a nearly full disk

**Found by** the independent check of the storage core.

**How it showed.** Other files left three servers less free space than the size of their tables. After the deletion of the zone that made up nearly all of
them, the tables had not shrunk in 90 s, and additions to another zone got SERVFAIL.

**Cause.** A compaction that runs out of space stops the server, so one started only with room for a copy of all tables, including the deleted records.

**Fix.** Without that room, the server measures the keys that are left with one scan, and compacts if those fit and no snapshot is open.
The database's own estimate of the deleted ranges would not do, because it counts overlapping ranges twice.

**What remains.** No space is freed while even the remaining records do not fit into the free space once more. A compaction could then fill the disk and stop the server.
`TestKnownBugN73DeletedRangeIsNotFreedWithLessRoomThanTheRemainingKeys` shows that.

**Cost.** One scan of the database after a large deletion, on a disk that is short of space.

**Test.** `TestDeletedRangeIsFreedWithLessRoomThanTheTables`.
