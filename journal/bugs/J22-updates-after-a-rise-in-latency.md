# J22: updates timed out for over 15 s after the latency between servers rose

**Found by** the project's own checks of overload. With 250 ms added, 32% of the updates completed within 2 s. With syncs of 80 ms, 44 of 192 contended updates got SERVFAIL.

**Cause.** The admission window took distance and slow disks for overload, and contended updates ran one at a time.

**Fix.** The work on format 3 lets the window adopt a duration that is slow although few updates run, and lets queued updates share a
transaction. With `STRIPEDNS_TEST_SYNC_DELAY=80ms`, `TestContendedUpdatesSucceed` passed in 2 of 2 runs. The rise in latency was checked only in virtual time.

A sudden rise also makes each leader resign, because its followers still report the old round trip. The leader then resumed after 600 ms,
in the middle of the election, and its new entries made the candidate lose. It now stays silent for three round trips and four syncs more.
In virtual time, a rise to 250 ms failed updates of two shards in 3 of 20 runs before that, and in none with a first version of it. That was without the admission windows.

**Cost.** If the followers of a resigned leader can elect nobody, it resumes that much later.

**What remains.** The resignation itself, and its election. A leader learns only after about two round trips whether the other members are as slow,
and waiting that long would prolong every attack on a leader. An update that needs most of its 5 s at the new distance therefore still fails during the election.

**Tests.** `TestWindowDoesNotTakeDistanceForOverload`, `TestDistantSitesShedNoUpdate` and `TestResignedLeaderWaitsForASlowElection`.
`TestKnownBugJ22SuddenRiseOfTheRoundTripFailsUpdates` shows what remains.
