# N151: a repair lowered a serial that an update had raised by over 2^30

**Cause.** While the SOA record is not cached, the catalog knows only the former serial, and [no fixed increment](N151-repair-lowers-serial.md) exceeds all that an update can set.

**Fix.** The first update of a cached SOA record already changes the catalog, to withdraw the record. From storage format 4 on, that command carries the new serial, and the
catalog keeps it if it is over 2^29 above the former one. A later update needs another command only if it rises over 2^24 above the kept serial. The repair continues 2^25 above it.
The earlier belief that this takes a catalog change for each update was wrong.

**Limit.** If one update raises the serial by nearly 2^31, no serial is newer than both the old and the new one (RFC 1982). The repair then exceeds the new one.

**Tests.** `TestRepairExceedsAnySerialThatAnUpdateHasSet` and `TestSmallRisesOfTheSerialNeedNoCatalogChange`.
