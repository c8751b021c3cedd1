# B-1: updates that added no data filled the disks

**How it showed.** With three nearly full disks, one client replaced a value of 20 kB by others of that size. Three of five servers exited within 30 s.

**Cause.** The leader compared only the sizes of the zone's values. Four paths added data without a check:

- Every update adds a log entry, a journal record and history. The history keeps at least 64 MiB and a minute of changes.
- A transaction without growth, the receipt of a refusal and a signature renewal had classes that are never refused.
- The sequencer copies a backlog from the journal to the history before it trims the journal.
- A member that had stopped with a full disk no longer counted. After two had, the third never made a quorum under pressure, and filled its disk too.

**Fix.** A third level of pressure begins when the free space is less than a compaction writes and three write buffers, or the available memory less than 16 MiB.
It refuses everything but serials and cleanup. It follows the measured space, so it needs no estimate of what a write costs.
The level of a group is that of its third best running member. History is stored as growth. When that is refused, the zone's oldest history is deleted
down to 1 MiB, and at the third level the round is dropped, as an oversized one is. The deletion of single keys now starts a compaction under pressure,
because tables that do not grow never started one.

**What the first version missed.** With 32 clients, values of 40 kB and write buffers of 2 MiB, the free space still touched 0, and updates did not always resume. The level now counts
the unflushed writes twice, and under any pressure a shard works on one large write at a time. With 14 MiB free at the start, 1.2 MiB then remained at the worst moment, so this margin is thin.
The aborts of 50,000 refused transactions also filled the last 3 MiB. After a refusal, a front end now tests the shard with an empty write before it takes a lock, and 100,000 refusals used no space.

**Not chosen.** Counting the journal as growth refuses every update at the second level, even the correction of one address, and leaves the renewals' history unbounded.
Dropping the history at the second level interrupts it in every round, so no transfer would succeed under load.
Refusing updates for one full member would let one disk stop its shards.

**Measured** on the first version. The original load for 120 s, on 3 busy cores: 5,601 updates applied and 32 refused in an unsigned zone, and 2,410 and 286 in a signed one. No server exited.

**The second cause: obsolete logs.** With 16 copies of the process test on 8 busy cores, 26 of 100 runs still failed. In 4 a server exited, and in 22 updates never resumed.
Pebble preallocates each write-ahead log (2.2 MiB here), and keeps up to five obsolete ones for reuse. A flush that falls behind adds a log, and its space never returns.
A listing showed two or three logs on most servers. The failing ones reported 9 MB instead of 13 MB as available, which matches four. Such a server stays at the third level, and has no room to compact.
Three of them refuse updates for good. One alone keeps taking its group's writes until a flush fails. The first guess, a member that is merely ahead in its cycle, explained only the exit.

From the third level on, a server now flushes, truncates the obsolete logs, and preallocates none. Disabling the reuse altogether was not chosen, because each sync would then write file metadata.

**A full minority.** A fourth level begins at 4 MiB beside the unflushed writes. The member drops appends and catch-up pages of data shards, which Raft treats as a loss, and transfers its leaderships.
It may then compact into all but 1 MiB. After 8 s it counts as failed, as with a stalled disk, because the others keep full copies for it. The catalog is exempt, so a zone can be deleted.
Dropping appends at the third level was not chosen: a whole group at that level must still commit serials. Retrying a failed flush was not either, because the next write of the log fails too, and Pebble cannot continue after that.
A server still exits if another program takes the last 4 MiB, or if a compaction that Pebble starts by itself does not fit. Under the same load, the process test then passed 120 of 120 runs.

**Tests.** `TestOneServerWithAFullDiskKeepsRunningAndCatchesUp`, `TestLogsKeepNoUnusedSpaceWhileUpdatesAreRefused`, `TestMembersWithFullDisksTakeNoEntriesUntilTheyHaveRoom`,
`TestMemberWithAFullDiskPostponesItsCatchUp`, `TestMemberWhoseDiskStaysFullIsReplaced`,
`TestReplacementsDoNotFillTheDisks`, `TestDisksThatCannotCompactRefuseReplacements`, `TestLastThreeMembersKeepTheirDiskSpace`,
`TestQuorumWithoutMemoryForTheLogRefusesReplacements`, `TestUpdatesAreRefusedUntilTheWriteBuffersHaveRoom`, `TestRefusedTransactionsWriteNothingAfterTheFirst`,
`TestNewHistoryReplacesTheOldestOnFullDisks` and `TestHistoryWithoutSpaceForcesAFullTransfer`.
