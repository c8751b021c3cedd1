# N685: a repeated `restore --replace` reverted the intact shards

**Found by** a tester of the operator's tools, by reading.

**Cause.** While a selected zone is damaged, `--replace` repairs and keeps every other record. If the command was interrupted or failed after it had repaired the last damaged zone,
its repetition found no damage, and reverted all zones to the archive.

**Fix.** From format 5 on, such a run first adds a digest of its archive and its selection of zones to `State.PendingRepairs`, and removes it when it succeeds. Until then the same command only repairs.
Refusing `--replace` for a damaged zone would be simpler, but would break the documented use.

**Cost.** Such a restore takes two more catalog commands. After a run that succeeded, `--replace` reverts the zones, as its confirmation says.

**Test.** `TestRepetitionOfAnInterruptedRepairRevertsNothing`.

## The other leads of that tester

| Lead | Result |
| --- | --- |
| N683: `zone changes` of a damaged zone prints nothing and exits with 0. | The recovery starts a new history, and the command lists what is kept. On ten processes, `--from` and `--cursor-file` failed and named the gap, so no reader misses a change unawares. |
| N684: after `zone unsign`, `restore --replace` signs with the archive's KSK. | By reading, it does. `zone unsign` removes the keys as documented, and needs the DS record removed first, so no resolver validates the zone. The restore prints the new DS record. |
| N686: key commands fail for 2 minutes after a killed rebuild. | By reading, the reservation blocks them until it expires. They change nothing and name the cause, so this costs only time. It is open. |
