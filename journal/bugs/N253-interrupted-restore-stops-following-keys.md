# N253: a standby cluster stopped following the keys after an interrupted restore

**Found by** the independent check of the fix of [N222](N222-standby-after-an-algorithm-rollover.md).

**How it showed.** A restore got SIGINT after it had imported a signed zone. Later restores ignored the source's next KSK, so the zone did not validate.

**Cause.** The records of the backup were written once, after all zones. The zone had the archive's keys with the previous record, which looked like a change of the cluster's own.

**Failed attempt.** The restore wrote one record before the import and one after it. The first needs a served zone that follows its source, so a kill after the commit
still affected a new zone, a deleted one and `--with-keys`.

**Fix.** The proposal of the import carries the record, and the commit stores it with the keys.

**The same mistake elsewhere.** A command on the keys or the chain first marked the record as changed by an operator, and then made its change. If that failed,
as during an import, the cluster had stopped following for no reason. The mark is now part of the catalog command that makes the change.

**Cost.** The proposal and the change of the keys have new fields, which need format 3. Unreleased builds of that format must not run beside this one.

**Tests.** `TestStandbyClusterFollowsKeysAfterAnInterruptedRestore` interrupts a restore at each write. `TestRestoreChoosesTheKeysOfAModel` does so at random.
`TestStandbyClusterFollowsKeysAfterARestoreIsKilledAtItsCommit` and `TestStandbyClusterFollowsKeysAfterAFailedCommand` cover the other cases.
