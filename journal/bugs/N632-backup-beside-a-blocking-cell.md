# N632: `backup` saves no zone while a cell blocks the commits

**Found by** a tester of the fleet's operations. A cell without leases was down. `zone export` succeeded, but `backup` wrote an incomplete archive without zones.

**Cause.** The snapshot needs the publication of a barrier, which waits for the cell.

**Failed attempt.** After a failed publication, the backup pinned the shards without a barrier and marked the archive as incomplete. That passed on the in-memory store, but on real processes the pins
timed out too. A pin is a log entry, and by reading it waits behind any entry that waits for the cell, which the failed publication is. An update would have the same effect,
so skipping the barrier from the start would help only an idle cluster. The attempt was removed.

**What a fix needs.** The members must be able to pin their applied state without the log. The bug is open. Ending the [wait for the cell](../../docs/operations.md#updates-wait-for-a-cell) lets the backup succeed.

**Test.** `TestKnownBugN632BackupSavesNoZoneWhileACellBlocksCommits` is expected to fail.
