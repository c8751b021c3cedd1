# N73: deleting a zone freed no space on a nearly full disk

**Found by** the independent check of the storage core.

**How it showed.** Other files left three servers less free space than the size of their tables. After the deletion of the zone that made up nearly all of
them, the tables had not shrunk in 90 s, and additions to another zone got SERVFAIL.

**Cause.** A compaction that runs out of space stops the server, so one started only with room for a copy of all tables, including the deleted records.

**Fix.** Without that room, the server measures the keys that are left with one scan, and compacts if those fit and no snapshot is open.
The database's own estimate of the deleted ranges would not do, because it counts overlapping ranges twice.

**What remains.** No space is freed while even the remaining records do not fit into the free space once more. A compaction could then fill the disk and stop the server.
`TestKnownBugN73DeletedRangeIsNotFreedWithLessRoomThanTheRemainingKeys` shows that.

**Failed attempts** at that, with 58 MiB of tables in 10 shards, of which half was deleted:

| Attempt | Result |
| --- | --- |
| Compact one deleted range at a time | A step wrote at most 5 MiB in a fully compacted database, but 100 MiB with 40 tables in level 0. The space that a step needs is therefore not bounded by its range. |
| Pebble's `Excise`, which copies nothing | It freed everything from level 0, but 2 of 29 MiB in a compacted database. It also removes keys from open snapshots, and is not part of the batch that deletes the range. |

**Cost.** One scan of the database after a large deletion, on a disk that is short of space.

**Test.** `TestDeletedRangeIsFreedWithLessRoomThanTheTables`.
