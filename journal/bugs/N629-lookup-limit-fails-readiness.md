# N629: a low `limits.lookups_per_second` makes `/readyz` fail

**Found by** a tester of loads. The rule is a documented remedy for a flood, and applies to every front end, so it could withdraw every route.

**Cause.** `CheckReady` counts the lookups that the rule refuses as an overload, and fails above a quarter of the queries.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN629LookupLimitFailsReadiness` is expected to fail. It did in eight runs of nine. The one pass was on an overloaded machine, and is not traced.
