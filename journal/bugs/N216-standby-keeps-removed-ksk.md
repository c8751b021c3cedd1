# N216: a standby cluster stopped following the keys after a backup during a rollover

**Found by** the independent check of the fix of [N211](N211-archive-reactivates-retired-ksk.md).

**How it showed.** A standby cluster restored a backup that was taken during a ZSK rollover. It then ignored the source's new KSK in every later restore, although it had started no rollover.

**Cause.** Since N211, the archive's keys won only if the served keys were exactly those of the earlier backup. The standby cluster finishes the restored rollover and removes the retired key, which counted as a change of its own.

**Fix.** The record of a backup also lists the keys that only an operator removes: all but the zone's own ZSKs and the retired KSKs. The served keys count as unchanged if they include those, and no new key.
The archive's keys then win if they add a key to the earlier backup, or lack a served key. A rollover to the standby KSK removes a KSK that was active in the backup, so it is still kept.

**Limit.** A cluster that confirms a restored KSK rollover has made a change of its own, and keeps its keys.

**Cost.** The catalog holds one more digest for each KSK. A command records the backups of 256 zones instead of 512, to stay within its size limit.

**Test.** `TestStandbyClusterFollowsKeysAfterFinishingARestoredRollover`.
