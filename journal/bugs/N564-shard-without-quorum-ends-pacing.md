# N564: one shard without a quorum ends the pacing of all fills of its server

**Found by** a tester of the recovery at full size, by inference from the byte counts. After two domains returned, fills took five times the bytes of the core's own catch-ups.

**Cause.** `cellfill.Environment.LacksQuorum` is one flag for the server. While it is set, the server sends the pages of every shard without a pause, and ignores the pauses of the core.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN564ShardWithoutAQuorumEndsThePacingOfOthers` is expected to fail. It shows the pages without a pause of a shard that has its quorum, and not the overload of a fleet.
