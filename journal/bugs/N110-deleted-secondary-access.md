# N110: the restore of a deleted secondary zone reopened its transfers

**Found by** the independent check of the operator's tools at format 3.

**How it showed.** Unsigned AXFR, which had been withdrawn after the backup, worked again after the zone was deleted and restored.

**Cause.** The catalog kept no entry for a deleted secondary zone.

**Fix.** It keeps one. The restored zone has the latest settings, and is a secondary only if both the entry and the backup say so.

**Cost.** Secondary zones take some of the 128 entries, with the TSIG key of their primary.

**Test.** `TestRestoreKeepsWhatADeletedZoneHad`.
