# N651: a flood at one group costs the other resolvers that group's answers (open)

**Found by** a tester of floods.

**How it showed.** Ten resolvers flooded a cell of 20 with existing names of one colocated group. The other resolvers lost about a quarter of that group's answers, and almost none when the names were spread.

**Cause.** It is inferred from the counters and the test. The group's congestion window fills while the front end is not overloaded, so no network is charged for its queries. `Gate.applyWindow` and the reader then refuse them whoever has sent them.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN651FloodAtOneGroupCostsOtherResolversTheirAnswers` in `internal/kv/quorumread` is expected to fail. In its model, the other resolvers keep their answers if the flood reaches every group.
