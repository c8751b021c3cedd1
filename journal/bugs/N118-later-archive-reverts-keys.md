# N118: another cluster's later archive replaced the served keys

**Found by** the independent check of the operator's tools at format 3.

**How it showed.** A migrated zone rolled its KSK and was backed up. A further backup of the old cluster then restored the retired KSK.

**Cause.** A standby cluster follows the keys of newer backups. That rule compared only times, also those of two clusters' backups.

**Fix.** An archive and the catalog's record of it name the cluster that made it. The archive's keys win only if the served ones came from an
earlier backup of that same cluster. A standby cluster's own backups leave that record alone while its keys stay the same.

**Rejected.** A flag for "restored": a cluster that restores its own backup would have set it too.

**Cost.** None.

**Test.** `TestLaterArchiveReplacesOnlyTheKeysOfItsOwnCluster`.
