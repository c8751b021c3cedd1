# N17: one replaced disk and two flipped bytes lost most of a group

**Found by** the independent check of the storage core.

**How it showed.** Two running servers each had one flipped byte in a table file. The rebuild of a third read both, and both set their whole
databases aside. 116 of 121 shards became unavailable, and their recovery lost 271,691 of 300,000 names.

**Cause.** Any corruption ended the host, dropped its tables and started on an empty disk. One bad block thus became a lost disk, although the
process held an intact copy of everything in memory.

**Fix.** The server writes a new database from memory: its state, and each replica's Raft state, log, receipts and records. It syncs that, swaps the
directories, and opens the new one as after a restart. It keeps its Raft IDs, because the state in memory is never behind what it has sent.
Keeping only the records would have left the shards without a quorum.

That makes the memory after a failed read matter. A scan went on with the part of a page that it had read, and took the other keys for absent. It now stops.
To check for more, 1,500 seeds ran with a rewrite after every injected disk error, at any step. None failed.

**What remains.** A corruption that is first found at a start still costs the whole disk, because memory holds no copy then, and the server cannot tell
whether the block held a vote or a log entry. So does one whose new database does not fit on the disk. Either counts as one of the two failures.

**Cost.** The server takes no part in its shards while it writes and loads the database. It needs 16 bytes of memory for each record of one shard.

**Tests.** `TestDamagedDatabaseIsRewrittenFromMemory` and `TestRewrittenDisksKeepRecordsAndReceipts`. `TestScrubFindsCorruptionOnDisk` waited for a
rebuild, and now requires the rewrite and a restart without one.
