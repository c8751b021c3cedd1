# N613: after `shard recover`, a cell that was only cut off gave old values

**Found by** a tester of outages. It was the known issue K106.

**How it showed.** Three disks were lost while the cells were cut off. The operator could not reach them, and passed `--cells-stopped`. After the repair and a new acknowledged update,
a ready cell gave the old value: with `no_leases`, and with two leased cells that reached each other.

**Cause.** The recovery ended the generations by force, on the operator's word. Nobody can tell a stopped server from one that is cut off, and the flag was the only way to go on.

**Fix.** The recovery uses a planned deactivation. It retires the generations in the catalog, lists their servers again under new ones, and restarts the shard with the retired ones as active.
The leader proposes their deactivation, and every write waits behind it until three members of each have reported under the new log, which makes them drop their tables.
A revocation or `cell remove --stopped` ends the wait too, as for any entry. The cells therefore keep running, and `--cells-stopped` has no effect any more.

If the metadata group is lost too, its log restarts before the data shards, so that the retirement precedes them even if the command is interrupted.

**Rejected.** A revocation first cannot finish when the cut-off cells are most of the witnesses. Keeping the generations would let a member of the former log and a member of the new one serve one read for as long as the first is cut off.

**Cost.** A recovered shard takes no change while a cell is neither reachable nor revocable, even one that was never started. The command then takes 15 s longer. It needs this build on the five servers of each shard,
but no new format. The catalog skips its gap of versions twice.

**Tests.** `TestRecoveredShardWaitsForACutOffCell` in the simulator, and `TestRecoveredShardsWaitForPausedCells` and `TestRecoveryBesideRunningCells` in `test/cells`, which replace `TestRecoveryNeedsStoppedCells`.
The simulator's recovery phase now leaves some or all cell servers running. `TestRecoveryEndsEveryGeneration` ends its generation before the recovery, which no longer does that by force.
