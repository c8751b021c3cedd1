# N595: one server of the core with no path, or a slow one, to the cells stopped its shards' updates and all serials

**Found by** three testers: those of cells, of outages and of the recorded requests.

**How it showed.** A quarter of all updates got SERVFAIL for as long as the fault lasted, and no serial rose. Cutting the same server off from everything failed no update.

**Cause.** The revoker took the leader to be at fault, and dropped its complaint. Nothing moved the shards, because resignation, demotion and the preferred leader considered only the home group.

**Fix.** Each server of the core compares its paths to the cell groups with its partners', and a leader passes its shard to a member with better ones. [cell-paths.md](../cell-paths.md) has the design, the failed attempts and the cost.

The same mistake was in the path between a leader and the revoker. If it was cut and a cell then failed, the leader's complaints revoked nothing, and a leader outside the metadata group never learned of a revocation.
A standby now records a revocation after 4 s of complaints, and probes the servers with an old catalog (`TestLeaderWithoutAPathToTheRevokerOutlastsACell` in `internal/kv/celllease`).

The new messages changed the random numbers of two scenarios that passed only with most scheduler seeds. `TestReadRepairsACorruptFragmentOfACell` could damage a fragment's trailer, which a read does not decode,
and now damages each byte of the coded part in turn. `TestScrubRepairsACorruptTrailerOfACell` covers the trailer. `TestBalancingWaitsWhileItNeedsASlowVoter` showed a fault: the delay of a balancing transfer counted from the start of the term, and now counts from the loss of a fast quorum.

**Tests.** `TestWritesAndCellsOutlastEachFaultOfOnePath`, `TestLeaderWithoutCellsPassesItsShardsOn`, `TestRestartedCoreLeavesALeaderWithoutCells`, `TestPreferredLeaderReturnsOnlyWithItsPath` and
`TestInterruptedCellMovesNoShard` in `internal/testing/sim/scenario`. The random seeds with cells require service during a lasting fault of one path.
