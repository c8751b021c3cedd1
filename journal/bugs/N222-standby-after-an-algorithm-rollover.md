# N222: a standby cluster ignored later keys after a restored algorithm rollover

**Found by** the independent check of the fix of [N216](N216-standby-keeps-removed-ksk.md). The build before that fix failed too.

**How it showed.** A standby cluster restored a backup from the first step of an algorithm rollover. Later restores ignored the source's next KSK, so the
zone would not have validated after a failover.

**Cause.** A restore must know whether the cluster has changed its keys by itself since the last backup of the source. The record of that backup listed only
the published keys, without their states. An automatic step could therefore look like a change, as here and in N216, and a command could look like none, as in
[N207](N207-archive-reactivates-retired-keys.md) and [N211](N211-archive-reactivates-retired-ksk.md).

A model test was written before the fix, and 50 of its 60 seeds failed. Some of them lost a rollover of the cluster's own that had not published a new key yet.

**Fix.** The record also has a digest of each key with its phase: the states that the key passes through without an operator. `KeyBackup.Matches` is then false
exactly after a command or the start of a scheduled rollover. The archive's keys win if the served ones match, and the archive's do not match or are further in a rollover.

Two related faults are fixed with it:

- Once a restored rollover had published a key, the standby cluster's own backup replaced the record of the source. It now only adds that key to the record.
- A record from before N216 has no `ManualKeys`, so a removed standby KSK came back. Such a record now requires all of its keys.

**Rejected.** A new field of the record: the earlier build of format 3 would drop it, and so apply the command differently. The digests are in the list `Keys`, where that build ignores them.

**Limit.** A record of an earlier build has no phases, so a restore compares only the published keys until it has replaced that record.
A standby cluster that this comparison misjudges needs one restore with `--with-keys`.

**Cost.** The catalog holds one more digest for each key of a zone with a backup. A command records the backups of 128 zones instead of 256.

**Tests.** `TestRestoreChoosesTheKeysOfAModel` runs random commands, automatic steps, backups and restores on two clusters; 600 seeds passed, and it runs 60.
`TestRecordOfAnEarlierBuildChoosesTheKeys` covers the old records.
