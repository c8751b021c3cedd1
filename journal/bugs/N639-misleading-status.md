# N639: `status` and the alerts mislead

A tester of the operator's reports found it. `status` said that a revoked cell "answers nothing" while it gave stale answers. On 600 servers it said that 58% to 92% of the queries fail while clients lost 0.0008%.

**Cause.** The first text ignores `max_stale_age`. The failed share counts a long flood as ordinary traffic. `status --wait` no longer succeeds without a majority of the witnesses. The test covers only the first text.

**State.** It is open, and has had no attempt.

**Test.** `TestKnownBugN639StatusSaysThatAStaleCellAnswersNothing` is expected to fail.
