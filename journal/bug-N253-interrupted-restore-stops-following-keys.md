# N253: a standby cluster stopped following the keys after an interrupted restore

**Found by** the independent check of the fix of [N222](bug-N222-standby-after-an-algorithm-rollover.md).

**How it showed.** A restore got SIGINT after it had imported a signed zone. Later restores ignored the source's next KSK, so the zone did not validate.

**Cause.** The records of the backup were written once, after all zones. The zone had the archive's keys with the previous record, which looked like a change of the cluster's own.

**Fix.** Before an import replaces the keys of a standby cluster, the restore writes a record that is valid for both outcomes: that of the archive, with digests of the keys that it supersedes.
It also writes the final record right after each import that takes the archive's keys, even if it has been canceled.

**Rejected.** A record in the commit of the import: the earlier build of format 3 ignores it there, so the replicas would differ.

**Limit.** A zone that is not served has no record to prepare, and `--with-keys` prepares none. If such a restore is killed or loses the cluster between the commit and the next write, repeat it with the same archive, or use `--with-keys`.

**Cost.** One more catalog write for each zone that takes the archive's keys, and another if they replace those of a standby cluster.

**Tests.** `TestStandbyClusterFollowsKeysAfterAnInterruptedRestore` interrupts a restore at each write. `TestRestoreChoosesTheKeysOfAModel` does so at random.
