# N128: a backup from the start of an algorithm rollover counted as current

**Found by** the independent check of the operator's tools at format 3.

**How it showed.** After the rollover, `status` asked for no backup. The last one restored the new KSK as pending, so the zone was bogus under the
parent's DS record for over an hour.

**Cause.** A key counted as saved whatever its state in the backup was.

**Fix.** A key counts from its publication in the DNSKEY RRset, in the backup and in the served zone alike. The loaded signatures of an offline
KSK count too, since a restored zone cannot do without them.

**Cost.** `status` asks for a backup after each `zone keys load`.

**Test.** `TestBackupOfUnpublishedKeysBecomesOutdated`.

A restore into a new cluster may find those signatures expired. It says so (`TestRestoreReportsExpiredOfflineSignatures`); only the offline key can renew them.
