# N65: moving a secondary zone to a working primary expired it again

**Found by** the independent check of transfers.

**How it showed.** Seconds after `zone import --follow --replace` had revived an expired zone, it answered SERVFAIL again.

**Cause.** A refresh that was still waiting for the old primary recorded its failure, and the old time of the last refresh, under the new zone's ID.
The same refresh could also go on to the old fallbacks, and transfer their content into the new zone.

**Fix.** A refresh stops and records nothing once the zone has another primary. Nor does it record a failure for another zone ID.

**Cost.** None.

**Tests.** `TestFailureOfAFormerPrimaryDoesNotExpireTheZone` and `TestFallbackOfAFormerPrimaryIsNotFollowed`.
