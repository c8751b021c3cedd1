# N649: the socket filter never applies to a flood of unknown names (open)

**Found by** a tester of floods.

**How it showed.** Ten known resolvers sent 600,000 random names a second. The socket filter dropped nothing, and under 60% of the ordinary queries were answered. With existing names it dropped 89%, and all were answered.

**Cause.** `Gate.applyQuotas` records the query as passed before `judgeSuspect` refuses it.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN649UnknownNamesPassTheSocketFilter` in `internal/dns/admission` is expected to fail.
