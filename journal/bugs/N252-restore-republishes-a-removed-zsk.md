# N252: a restore published a ZSK again that the operator had removed

**Found by** the independent check of the fix of [N222](N222-standby-after-an-algorithm-rollover.md). One of its two cases was a regression from that fix.

**How it showed.** A migrated cluster removed a retired ZSK with `zone keys remove --force`. A restore of a later backup of the old cluster, which had changed its KSKs, brought that ZSK back.

**Cause.** A restore inferred from the keys whether the cluster had changed them by itself. A forced removal leaves the same keys as the automatic one.

**Fix.** The fact is recorded. Each command on a zone's keys first adds a marker to the record of the zone's backup, and a marked record matches no keys.
The marker passes on to the records of later archives. It ends when a restore takes the keys of an archive, or when the cluster's own backup replaces the record.
Only the start of a scheduled rollover is still inferred, from its new key.

A restore that takes the keys of another cluster's archive now always replaces the record. After a failback, the former source had kept its own, and so did not follow the new source.

**Rejected.** A new field or catalog command: the earlier build of format 3 would apply it differently. The marker is an entry of `KeyBackup.Keys`.

**Limit.** A command of that earlier build, or on a zone without a recorded backup, sets no marker. The comparison of the keys then decides.

**Cost.** One more catalog write for the first key command after a backup or restore. A standby cluster that repeats a command of its source stops following it, as `docs/operations.md` says; it sometimes continued before.

**Tests.** `TestForcedRemovalSurvivesRestoresUntilWithKeys` and `TestFormerSourceFollowsKeysAfterWithKeys`. `TestRestoreChoosesTheKeysOfAModel` now also forces removals and interrupts restores.
