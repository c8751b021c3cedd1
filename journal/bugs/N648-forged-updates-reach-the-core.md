# N648: a cell forwards forged updates to the core without a rate limit (open)

**Found by** a tester of floods.

**How it showed.** Updates with a real key's name and an invalid MAC went to each server of a cell of 30. Over 80,000 a second reached the core and saturated it, and the median of real updates rose from 6 ms to about 200 ms. `top` did not show them.

**Cause.** `forwardUpdate` bounds only the concurrency, and passes no admission control. The rate is then bounded only by the round trip and the core's CPU time.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN648CellForwardsEveryForgedUpdate` in `internal/dns/listener` is expected to fail. It does not cover `top`.
