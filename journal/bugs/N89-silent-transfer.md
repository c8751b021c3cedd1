# N89: with the shards of 600 servers across sites, Knot could not transfer a small zone

**Found by** the independent check of the protocols.

**How it showed.** At a round trip of 80 ms, the AXFR of 3 records was silent for 8 s. Knot gives up after 5 s.

**Cause.** An export scanned at most 17 of 1,200 shards at once, a limit that was made for the memory of large pages. It also held back its first MiB, however long that took.

**Fix.** While no shard of the zone has had over 4 KiB, the export runs up to 64 further scans, from a second limit of the process. It holds its first records back for a second at most.

**Cost.** A small export sends the same requests in a shorter time.

**Tests.** `TestSlowClientOfALargeZoneDoesNotSerializeASmallExport` and `TestSlowScanReleasesItsHeldRecords`.
