# N643: a signature that moves to another page is renewed one scan late

**Found by** a tester of outages. While names were added to an NSEC3 zone with a validity of 30 s, 1 to 5 signatures had 12.8 s left. None expired.

**Cause.** A pass scans pinned shards. A split then moves records to a page that the scan lacks, and `RenewScanned` does not report that the old page no longer has them.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN643PassMissesASignatureThatMoves` is expected to fail.
