# N269: a standby cluster stops following keys after `--with-keys` of an older backup (open)

**Found by** the independent check of the fix of N253. A standby cluster restored a backup, and then one from before a KSK rollover with `--with-keys`. The restore of a third, later backup kept the retired KSK.

**Cause, by reading.** `RecordRestoredKeys` keeps the record of the newer backup. It does not match the restored keys, so the next restore takes them for the cluster's own change.

**No fix has been attempted yet,** and there is no test. `TestRestoreChoosesTheKeysOfAModel` never uses `--with-keys`.
