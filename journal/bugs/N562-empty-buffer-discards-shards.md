# N562: a leader with an empty buffer made serving members discard their shards

A tester of the recovery found it in the [run at full size](../return-at-full-size.md), where members that were never paused discarded 32 shards, often in all cells at once.

**Cause.** A catch-up or a restart empties a home member's buffer. As the leader it ordered a fill of every member that lacked one of those entries, and a fill began by clearing the table.

**Fix.** Such a member makes a [partial fill](../recovery-of-cells.md#partial-fills), which keeps the table, and goes on serving. That entry has the rejected options.

**Cost.** It needs format 5, and up to 3 bytes of memory for each key. A table is still cleared if no server remembers the deletions, as after a restart of the whole core beside a group whose members all lag.

**Tests.** `TestLeaderWithAnEmptyBufferStopsNoMember`, `TestPartialFillEndsNoInvalidation` and `TestPartialFillNeedsEveryDeletion`.
