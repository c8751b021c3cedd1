# N598: with the core down, three paused servers stop both of two cells

A tester of outages found it. Every cell group kept its quorum.

**Cause.** A lease needs a majority of all witnesses, and the core's five count among them. A majority of the groups, each by its quorum, would tolerate this, but does not intersect with the present kind of majority.

**State.** It is open, and has had no attempt.

**Test.** `TestKnownBugN598ThreePausedServersStopTwoCellsWithoutTheCore` is expected to fail.
