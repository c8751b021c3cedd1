# N206: `shard recover` could leave the catalog's log without a restart

**Found by** the independent check of the fix of [N150](N150-recovery-loses-last-command.md), in 2 of 18 runs.

**How it showed.** The command warned of a conflict with a concurrent change of the catalog, and exited with 0. The log had not been restarted, so it could use the version of a lost command again, and still
referred to lost segments.

**Cause.** The code assumed that a recovered log is unreadable, so that nobody else appends to it. It is readable if its head was a full copy, which the fix of N150 made more common. That had four effects:

1. A concurrent command made the replacement of the head fail, and it was not repeated.
2. The command took any higher catalog version for a restarted log.
3. It read the State before the head, so a command between those two reads was acknowledged and then dropped.
4. After an interruption, a repeated command restarted only a log that it could not read.

**Fix.** The restart reads the head first, and is repeated after a conflict. Only the gap in the versions counts as its success. The recovery stores a marker in the catalog's shard, which the restart
deletes and a repeated command looks for.

**Cost.** One more synced write on each server in a recovery of the metadata group.

**Tests.** `TestReseedKeepsAConcurrentCommand` and `TestRepeatedRecoveryRestartsTheCatalogLog`.
