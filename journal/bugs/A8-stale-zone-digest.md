# A8: a stale ZONEMD record was served and signed

**Found by** the comparison with other servers.

**How it showed.** After an update, the zone still had the digest of its import, so a secondary that verifies it stayed at the old serial.

**Cause.** ZONEMD was stored as any other record.

**Fix.** The work on format 3 had fixed it: a change of the serial removes the record. In the recorded case, it is gone with serial 2.

**Cost.** A zone has no digest after its first change.

**Tests.** `TestStaleZoneDigestIsNotServed`, `TestZoneDigestIsCorrectOrAbsent` and `TestStaleZoneDigestOfFormat2IsRemoved`.
