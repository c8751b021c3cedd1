# N620: a cell with `max_stale_age` answered only SERVFAIL while `/readyz` succeeded

**Found by** four testers, independently.

**How it showed.** It happened after a link had returned for a second, after a congested link had failed, and on a single server that had lost all its peers.

**Cause.** The stale mode depended on the lease alone, and skipped both probes of `/readyz`. Stale reads named the generation in the catalog, so once the cell had learned of its revocation,
they asked for a successor that no table had activated.

**Fix.** Stale reads name a [snapshot](../stale-snapshots.md), which outlasts its generation. Both probes always run: the listener's reads as a lookup does, and that of the cell needs three quarters of all shards
from the snapshot, with the catalog that their replies announce.

**Failed attempt.** With those probes alone, a cell that had learned of a zone's replacement during a short reconnection failed all 200 lookups and stayed ready: the probes read no zone.
`/readyz` therefore also fails once any zone is missing from the snapshot, has a pending change, or has expired.

**Cost.** One such zone withdraws a stale site for all zones. One more read loop in each server of such a cell. A server that restarts during the outage has no snapshot, so it answers SERVFAIL; it was not ready before either.

**Test.** `TestSnapshotOutlastsAnInterruptedReturn`, `TestSnapshotThatHasLostAZoneIsNotReady` and `TestStaleCellMarksRefusalsAndIsReadyOnlyWithAQuorum`.
