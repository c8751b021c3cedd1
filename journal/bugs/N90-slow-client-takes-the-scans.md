# N90: one slow AXFR client made the transfers of other zones time out across sites

**Found by** the independent check of the protocols.

**How it showed.** While one client read a large zone at 20 KB/s, the AXFR of a zone of 3 records was silent for 12 s.

**Cause.** The slow export held all 16 shared scans of the process, so every other one scanned one shard in each round trip.

**Fix.** That of [N89](N89-silent-transfer.md): small zones have scans of their own, which a large zone cannot take. A second large zone is still
scanned one shard at a time, but sends its records as they arrive.

**Cost.** As for N89.

**Test.** `TestSlowClientOfALargeZoneDoesNotSerializeASmallExport`.
