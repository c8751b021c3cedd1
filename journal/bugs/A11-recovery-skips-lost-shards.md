# A11: `shard recover` succeeded while it skipped lost shards

**Found by** the review of storage format 2, in a test that had been changed to repeat the command.

**How it showed.** One run exited with 0 and left shards unavailable. A second run found them.

**Cause.** An idle leader still counted the members that had lost their disks, and the assessment believed it.

**Fix.** The assessment counts what each server says of itself. A shard that has three intact members and does not serve is assessed again for 15 s, and then fails the command.

**A related limit.** If every process stops within a moment of a command, and three disks of the metadata group are lost, no `state_dir` has that command yet. A new key was
lost in that way when the processes were killed up to 50 ms after its creation, and once the replacement of a zone. This is data of the group that lost three disks, and the
command says that it may be lost. Closing the gap would make every catalog change wait for a further sync on several servers, so it stays.

**Cost.** Up to 15 s for a shard that is undecided.

**Tests.** `TestAssessDescribesALostQuorum` and `TestShardThatDoesNotServeIsNotReportedAsIntact` in `internal/kv/recovery`. `TestLostNamesGetServfailUntilTheZoneIsRestored` in `test/storage` runs the command once.
