# N215: a slow primary's NOTIFY was discarded after its second outage

**Found by** the independent check of the fix of [N210](N210-slow-fallback-delays-changes.md), which had caused it.

**How it showed.** The first primary took 1.2 s for a response. After its second outage, the zone kept its old serial until REFRESH, despite a NOTIFY.

**Cause.** The serial that a background query had found after the first outage was never consumed, because the next refresh asked that primary first.
After the second outage it replaced the serial query, and was no longer newer.

**Fix.** Such a serial replaces the query only while it is newer than the zone's.

**Cost.** None.

**Test.** `TestOutdatedProbeDoesNotReplaceASerialQuery`.
