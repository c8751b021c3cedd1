# N596: one broken path between a server of the core and a cell withdrew the whole cell

**Found by** three testers: those of cells, of outages and of the recorded requests.

**How it showed.** All servers of the cell failed `/readyz` for as long as the fault lasted, although four servers of the core reached them. If the fifth was the revoker, the cell also stopped being a witness.

**Cause.** The complaint of one leader revoked the cell. Only a shard's leader activates the next generation, and only the revoker decides the return. Each needs to hear the cell itself, and neither role moved.

**Fix.** That of N595, which includes the metadata group. A server also defers its complaint while its partners hear the group, so the cell is not revoked in the first place. A revoker that does not hear a group starts
the comparison in an idle cluster too. See [cell-paths.md](../cell-paths.md).

**Cost.** If the shards cannot move, the revocation comes up to 2 s later.

**Tests.** `TestWritesAndCellsOutlastEachFaultOfOnePath`, `TestRevokerWithoutADistantCellDoesNotRevokeIt`, `TestRevokedCellReturnsWithoutAPathToTheRevoker` and `TestIdleRevokerWithoutACellKeepsItsWitnesses`
in `internal/testing/sim/scenario`.
