# K6: an unsigned zone kept a ZONEMD record that had become outdated at format 2

**Found by** the review of the fix of [A8](A8-stale-zone-digest.md).

**How it showed.** After the upgrade, the zone served the digest of an earlier serial until its next update, so a secondary that verifies digests rejected it.

**Cause.** From format 3 on, a new serial removes the record, and the key maintainer removes it from a signed zone. Nothing visited an unsigned zone without updates.

**Fix.** The migration service reads the apex of each unsigned zone that was imported before format 3, and removes the ZONEMD records unless one has the zone's serial. That is an ordinary
change, which gets a serial and is in the history. A rebuild would remove the record too, but would end the history.

**Cost.** The service reads one value for each such zone whenever it starts on a server.

**Test.** `TestOutdatedDigestOfAnUnsignedZoneOfFormat2IsRemoved`.
