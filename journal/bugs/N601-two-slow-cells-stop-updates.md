# N601: two slow cells of three stop all updates

A tester of outages found it. Two cells were 1.2 s further away in each direction, and the core and the third cell were intact.

**Cause.** A revocation needs a timely majority of the witnesses, and those cells are half of them. If they are cut off, and not only slow, that may be unavoidable. The test pauses them, and so shows only that case.

**State.** It is open, and has had no attempt.

**Test.** `TestKnownBugN601TwoCellsOfThreeStopAllUpdates` is expected to fail.
