# J24: nothing checked memory before an import

**Found by** the review of the documented limits, by reading.

**How it showed.** With a mock `/proc/meminfo` of 100 MB, an import went on without any check. The members of a shard hold the same amount,
so they would run out of memory together. That crash itself was not reproduced.

**Cause.** A leader refused loads only for a lack of disk space.

**Fix.** After each MiB of log entries a server reads its available memory. Below 128 MiB it reports the level of pressure at which its leaders refuse imports.
That also covers replacements and the rebuilds after `cluster upgrade`, which load in the same way. The import then fails, and its records are deleted.

At that level a server also refuses a move, gives up one in progress, and gets none from the controller. The pages of a rebuild or a catch-up count as log entries do.
Below 32 MiB it reports the next level. With three members there, the leader refuses the updates that add data, as it does for a full disk.

**Not removed.** Temporary files of an import in a `/tmp` on tmpfs are not limited. A member that rebuilds its own slot, or follows a quorum that has more memory, cannot refuse anything.

**Cost.** A few reads of `/proc` for each MiB of log entries or pages. A server with less than 128 MiB to spare takes no large import and no shard, so a drain can wait.

**Tests.** `TestMemberWithoutMemoryEndsAnImport`, `TestServerWithoutMemoryRefusesAMove`, `TestMoveEndsWhenTheReceiverRunsOutOfMemory`, `TestQuorumWithoutMemoryRefusesGrowth`
and `TestCatchUpMeasuresTheMemory`. Each fails when its part of the fix is removed.
