# N180: a full write buffer caused elections on slow disks

**Found by** the tracing of [N171](N171-late-first-message-of-a-transfer.md). With syncs of 300 ms and 400 updates a second, some shard
had an election every few seconds, without a fault, a resignation or a leadership transfer.

**Cause.** Syncs run outside the storage loop, but batches were committed in it. When a write buffer is full, Pebble's commit waits for the sync in
flight, and then syncs the old log and the directory. From about 100 ms a sync, the server then sent no heartbeat for an election timeout.

**Fix.** A commit only appends the batch to a queue, and so does a snapshot. Each sync and each read applies the queue first, and a
goroutine applies a large one. The loop blocks only when 4 MiB are waiting, or when it reads the disk itself, as for a page of a rebuild.

**Cost.** Up to 4 MiB of memory. No further sync.

**Test.** `TestCommitsAndSnapshotsDoNotWaitForASync`. `TestUpgradeDuringFaults` failed in 3 of 3 runs with `STRIPEDNS_TEST_SYNC_DELAY=300ms` before this fix.
