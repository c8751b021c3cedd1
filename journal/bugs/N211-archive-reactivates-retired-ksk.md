# N211: a later archive reverted a rollover to the standby KSK

**Found by** the independent check of the fix of [N207](N207-archive-reactivates-retired-keys.md).

**How it showed.** A migrated cluster rolled only its KSK, to the zone's standby KSK. The restore of a later backup of the old cluster, whose keys had not changed, made the retired KSK active again.

**Cause.** The archive's keys won if every served key came from an [earlier backup of that cluster](N118-later-archive-reverts-keys.md). A rollover to a standby key, like `zone keys remove`, adds no key.

**Fix.** They win only if the served keys are exactly those of the earlier backup, and those of the archive are not. The second condition covers the time in which the rollover has changed only the states.

**Limit.** If the old cluster changes its keys too during that time, the archive's keys still win, because the record of a backup holds no states.

**Cost.** A standby cluster takes a change of only the states or the policy with the next change of the keys, unless it is restored with `--with-keys`.

**Test.** `TestLaterArchiveDoesNotReactivateRetiredKeys`.
