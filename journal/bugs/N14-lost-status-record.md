# N14: `shard recover` rolled back acknowledged updates in intact groups

**Found by** the independent check of the storage core.

**How it showed.** A gateway acknowledged updates of two names in two groups, and was killed before it released their locks. Three disks of
the group with the status records were then lost. After `shard recover`, 14 of 60 names of the other group had their previous value.

**Cause.** A lock whose status record is missing counts as aborted, because the record of a commit outlasts its locks. A recovery breaks that
invariant. It flags the keys of the damaged zones, but status records lie in `kv.TransactionZone`, which all zones share. A record that the
remaining disks have as pending is equally unreliable.

**Fix.** Before a reader, a writer or a sweep takes a missing record for an abort, it reads a key of the transaction's zone in the record's shard.
In a damaged zone that read fails with `kv.ErrMayBeLost`, so the lock stays and its name gets SERVFAIL. The recovery deletes pending status
records, so that they take the same path. The [repair of the zone](J1-restore-reverts-intact-groups.md) then takes the new value of such a lock.

**Rejected.** Flagging all of `kv.TransactionZone` would fail the transactions of restored zones while any other zone is damaged. Writing a marker
for each open transaction during the recovery needs a scan of every other shard, of which some may be down.

**Cost.** Not measured. A lookup that finds a lock twice without its status record makes further reads in sequence: two if the record has arrived
meanwhile, and otherwise four. It leaves out optional glue in that case. Aborting a transaction without a status record takes one more read.

**Tests.** `TestLostStatusRecordIsNoAbort` in `internal/dns/query`, and `TestRecoveryKeepsOnlyDecidedStatusRecords` in `internal/kv/recovery`.
