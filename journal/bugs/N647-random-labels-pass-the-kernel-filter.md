# N647: the kernel filter passes a flood of random labels below an existing name (open)

**Found by** a tester of floods.

**How it showed.** With 700,000 queries a second for `RANDOM.victim.ZONE`, a server with the kernel filter answered 28% of the ordinary queries. With `RANDOM.ZONE` it answered 98.7%.

**Cause.** The program tests only the stripe's key and the hot marks. The gate refuses these queries before it counts them for a hot mark, and charges no cost, so the program has no reason to drop them.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN647RandomLabelsBelowAnExistingNamePass` in `internal/dns/kernelfilter` is expected to fail.
