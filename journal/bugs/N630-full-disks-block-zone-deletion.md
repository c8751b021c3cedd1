# N630: `zone delete` failed on three full disks

**Found by** a tester of the write path and signed zones.

**How it showed.** With 3.5 MiB free on three of five servers, the command timed out after 30 s. After a restart in that state, lookups got SERVFAIL.

**Cause.** A full member dropped every append of a data shard. With three of them, neither the publication of the deletion nor a new leader's empty entry could commit.

**Fix.** While a quorum is full, the leader's notice marks the members that complete a quorum, those with the longest applied log first. They take appends. The leader then refuses every value except those of
`ClassCleanup`, which now includes the record of a zone's deletion. The sequencer's writes are refused too, because updates in other groups would otherwise use up the last 4 MiB.

**Not chosen.** Accepting only entries without values fails as soon as one write was in flight, or a serial follows. Accepting small appends lets a full minority fill up, although its group does not need it.

**Cost.** One flag in the notice, which needs format 5. Until `cluster upgrade`, the bug remains. A needed member that lacks a catch-up, and not only log entries, still waits for space.

**Tests.** `TestFullQuorumCommitsOnlyCleanup`, with three to five full members and a restart of all. The script `full_disks_block_zone_deletion.py` passes.
