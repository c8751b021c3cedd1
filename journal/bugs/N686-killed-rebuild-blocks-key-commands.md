# N686: key commands fail for 2 minutes after a killed rebuild (open)

**Found by** a tester of the restore.

**How it showed.** After a killed `zone rebuild` or `restore`, `zone keys roll` fails for 2 minutes. It changes nothing, and names the cause.

**Cause.** `setSigning` refuses every change of the keys while the zone has a reservation, because the import has copied them. The reservation of a killed command ends only after `catalog.ReservationTimeout`.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN686KilledRebuildBlocksARollover` in `internal/ops/keymanager` is expected to fail.
