# N97: one start before the disks were mounted made three intact disks stale

**Found by** the independent check of the commands.

**How it showed.** Each server was in two groups. Three members of one group ran for 8 s on empty mount points. After a restart on their disks,
that group stayed unavailable with five intact disks.

**Cause.** The marker stays unchanged only until the server joins a shard. Each of the three joined its other group, which had a quorum. The marker then
named the new directory, and the real disk counted as stale for every shard.

**Fix.** The marker also keeps the incarnation and the counter of the directory that was missing. That directory is accepted again if it has reached
the counter, subject to the restore check. No list of the joined shards is needed: the temporary directory drew new Raft IDs, so the
returning disk is an ordinary replaced member of those shards, and rebuilds them.

**What remains.** The marker keeps one earlier directory, so a disk is stale after two different directories have joined shards in its place.

**Cost.** The marker file grows by 24 bytes, within the same write.

**Tests.** `TestUnmountedStartThatJoinsAnotherGroupLosesNothing`, `TestOlderCopyOfADisplacedDiskIsStale` and `TestMarkerKeepsTheDisplacedDisk`.
