# N309: after a repair, the copy of an update from after the backup was applied again

**Found by** the independent check of the restore fixes. All clocks were correct. After three lost disks, `shard recover` and `restore --repair`,
copies of two-name updates reverted 6 of 21 names in the group that had lost no disk.

**Cause.** The recovered shards had lost the receipts. The fix of [N304](N304-replay-after-repair.md) refused only the signatures up to the backup, and `shard accept-loss` refused none.

**Fix.** Before they replace a damaged zone, both commands refuse every signature up to the present time, which is later than the recovery.

**What remained.** If a client's clock is ahead by more than the time between its update and the repair, the copy looks like a new message, as in
[N87](N87-replay-after-restore.md). The [second fix](N309-replay-after-import.md) covers an import, and [N680](N680-recovery-skips-the-refusal-of-copies.md) closes this part.

**Cost.** Both commands first wait 3 s for the updates in flight. In every zone, a client whose clock is behind then gets SERVFAIL until that clock passes the limit.
`TestDisasterRunbook` interrupts the commands within 1 s, which now precedes the imports, so it interrupts them a second time 3 s later.

**Tests.** `TestRepairRefusesACopyOfAnUpdateAfterTheBackup` and `TestAcceptedLossRefusesAnUpdateThatWasSignedBeforeTheRecovery`.
The expected failure of that part ran on an in-memory store without a recovery, so `TestRecoveredShardsRefuseCopiesFromAClockThatIsAhead` replaces it on real processes.
