# N580: `--diff --since` undid a deletion that was acknowledged while it ran

**Found by** a tester of the connectors.

**How it showed.** While the command worked on other names, updates created and deleted a domain that the file had. The command created it again. It also added glue to a delegation that had just been deleted.

**Cause.** The history was read only up to the snapshot. After that the command compared digests, and only of the names that differed.

**Fix.** Each round of updates reads the latest writes after its stripes, and keeps each group that has one at any of its names. The leaders check the rest of their journals; see [the design](../later-writes.md).
`zone undo` uses the same code. Before storage format 5 only versions guard the moment between that read and the write.

**Cost.** Each round of up to 512 updates reads the counter of every journal and the new part of the history. The command holds up to two hashes for each name that others write while it runs, and fails if the history is interrupted meanwhile.

**Tests.** `TestUpdatesThatLeaveNoDifferenceAreKept` and `TestDiffUndoAndFeedMatchAModel`.
