# N222: a standby cluster ignores later keys after a restored algorithm rollover (open)

**Found by** the independent check of the fix of [N216](bug-N216-standby-keeps-removed-ksk.md). The build before that fix fails too.

**How it shows.** A standby cluster restores a backup from the first step of an algorithm rollover. Later restores ignore the source's next KSK, so the
zone would not validate after a failover. `restore` prints a note.

**Cause, by reading.** The standby cluster publishes the pending keys by itself. `KeyBackup.Keys` lists only the keys that were published at the
backup, so these count as a rollover of its own.

**No fix has been attempted yet.**

**Test.** `test/knownbugs/standby_cluster_ignores_keys_after_algorithm_rollover.py`.
