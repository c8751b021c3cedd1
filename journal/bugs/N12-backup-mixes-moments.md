# N12: a backup mixed a zone's settings, records and keys from different moments

**Found by** the check of suspected bugs. The check of the operator's tools also saw signatures without their keys, beside `zone unsign`.

**How it showed.** A zone that was promoted and signed during a backup was saved as a secondary with keys. Restored, it refused updates.

**Cause.** The settings came from the start of the backup, the records from the zone of that name, and the keys from the catalog afterwards.

**Fix.** The work on format 3 takes settings and keys from the entry with the exported zone's ID, after the export, and repeats the export if
that ID is no longer served. Signing and unsigning change the ID, so this also explains and removes the signatures without keys. It costs a
second export of a zone that is replaced meanwhile.

**Test.** `TestBackupHasTheSettingsAndKeysOfItsRecords` was added. It makes each of the two changes between the scan and the catalog's next read.
