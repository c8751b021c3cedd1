# N24: the disaster runbook, or an incomplete backup, lowered the serial

**Found by** the independent check of the operator's tools.

**How it showed.** A zone at serial 21 lost its apex, and had serial 2 after `zone import --replace`. An incomplete backup took a serial from 196 to 17.
The import also needed `--force`, because it could not compare its input with the damaged zone.

**Cause.** Without the apex, both used the catalog's copy of the SOA record, whose serial is that of the import or of the last update of that record.

**Fix.** `Log.EstimateSOA` adds the serials that the sequencer can have given since the import, whose time the catalog records from storage format 3 on. Without that
time it uses the copy of the apex in the history, or else adds 2^30, which RFC 1982 still counts as newer. The import compares its input with the intact shards.

**Cost.** The serial of a zone that has lost its apex jumps by 432,000 for each day since its import.

**Tests.** `TestSerialRisesAlthoughTheApexIsLost` and `TestIncompleteExportHasNoLowerSerial` in `internal/dns/zoneio`.
