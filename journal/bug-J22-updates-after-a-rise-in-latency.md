# J22: updates timed out for over 15 s after the latency between servers rose

**Found by** the project's own checks of overload. With 250 ms added, 32% of the updates completed within 2 s. With syncs of 80 ms, 44 of 192 contended updates got SERVFAIL.

**Cause.** The admission window took distance and slow disks for overload, and contended updates ran one at a time.

**Fix.** The work on format 3 lets the window adopt a duration that is slow although few updates run, and lets queued updates share a
transaction. With `STRIPEDNS_TEST_SYNC_DELAY=80ms`, `TestContendedUpdatesSucceed` passed in 2 of 2 runs. The rise in latency was checked only in virtual time.

**What remains.** A sudden rise to 250 ms also causes elections, during which transactions fail for up to 10 s.

**Tests.** `TestWindowDoesNotTakeDistanceForOverload` and `TestDistantSitesShedNoUpdate`.
