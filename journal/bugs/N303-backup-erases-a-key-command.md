# N303: a backup could erase the mark of a concurrent command on the keys

**Found by** the independent check of the restore fixes, by reading. A unit test shows it. It was not reproduced on processes.

**How it showed.** The key policy of a standby cluster was changed during its own backup. The next restore of its source's backup reverted the policy.

**Cause.** `RecordKeyBackups` merged the new record with the one in the process's copy of the catalog, and the result replaced the stored one.

**Fix.** The catalog command does the merge when it is applied.

**Cost.** The command needs format 3, and unreleased builds of that format apply it differently, so they must not run beside this one.

**Test.** `TestRecordOfABackupKeepsAConcurrentPolicyCommand`.
