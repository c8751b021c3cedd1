# N642: queries for large names take a cell to twice its documented memory (open)

**Found by** a tester of heavy load.

**How it showed.** A cell got 3,000 queries a second for 40 names of 480 KB each. Its servers reached 556 to 628 MiB, where the sizing gives about 256 MiB. With small names they took 61 MiB.

**Cause.** It is not traced. The peak was the same from 3,000 to 30,000 queries a second, so the growth is bounded.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN642QueriesForLargeNamesExceedTheMemoryOfTheSizing` in `test/cells` is expected to fail. The peak depends on the machine's speed, so the case is marked `sometimes`.
