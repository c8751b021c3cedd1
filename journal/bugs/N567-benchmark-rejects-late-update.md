# N567: the fleet benchmark reports a permitted late update as a wrong answer

**Found by** the run at full size. The verifier flagged 41,174 answers, and all that had details were late updates of the step before. The benchmark's load also ends before an attack does.

**Cause.** `verify.History` expects the updates of earlier runs to take effect before the next run starts, and otherwise returns `ErrLate`. An unacknowledged update may commit whenever its shard has a quorum again.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN567LateUpdateOfAnEarlierStepIsAWrongAnswer` is expected to fail. A fix must also change that case of `TestOutcomesOfEarlierRuns`. The early end of the load has no test.
