# N230: the circuit breaker stayed open after a flood

**Found by** the independent check of the clients and connectors. For 24 s after a flood of 11 s, an idle gateway dropped the queries for nonexistent names of a resolver that had no part in the flood.
Nine in ten of that resolver's names did not exist, as for a block list or a reverse zone.

**Cause.** The breaker stayed open while most queries were refused as unknown names. An open breaker also refuses those of ordinary resolvers, so its own refusals kept it open until its next test of the capacity.

**Fix.** The breaker records the rate of refusals that opened it, and closes when the rate is below half of that.

**Cost.** A flood that halves its rate gets a new test of the capacity, and the intervals between the tests start again at 0.4 s.

**Test.** `TestBreakerClosesAfterAFloodAlthoughMostOtherNamesAreUnknown`, in virtual time.
