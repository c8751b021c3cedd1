# N731: `zone delete` fails with five running servers if the disks fill one after another

**Found by** a tester of the fixes for full disks.

**How it showed.** Another program left 3.5 MiB on two disks, and 2,000 updates later on a third. The command failed in 8 of 11 runs. The third server still answered lookups, but `status` showed it as unreachable.

**Cause.** The first two members lag as in [N730](N730-zone-deletion-needs-a-catch-up.md), so the quorum depends on the third. Its own writes use up its last space, and then wait without a limit, which blocks its storage loop.
`releaseIdleBuffers` flushes at any pressure, and a needed member takes every append. Which of the two takes most of the space on real processes was not traced.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN731IdleFlushTakesTheLastFreeSpace` is expected to fail. It shows that the flush alone takes all 3.5 MiB, and passes without that flush. It shows neither the appends nor the failed command.
