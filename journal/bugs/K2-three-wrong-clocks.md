# K2: a revoked group returns old data if three of its clocks lose time (open)

**Found by** a review of the promises.

**How it showed.** A run with three slow clocks in one group showed old answers. A hypervisor that hides a pause from `CLOCK_BOOTTIME` can cause that, and so can three clocks of the metadata group that gain over 100 ms in one lease.

**Cause.** The core ends a revocation after the lease's duration and a margin of 100 ms, and each member measures its lease on its own clock. Three members that still hold theirs are a quorum. `no_leases` avoids it, but then one cut-off cell stops all updates.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugK2RevokedGroupWithThreeStoppedClocksAnswers` in `internal/testing/sim/scenario` is expected to fail. With two stopped clocks, the group returns nothing.
