# N71: two lossy servers made lookups late across sites

**Found by** the independent stress check.

**How it showed.** With a round trip of 80 ms and 30% loss towards two servers, 18% of a gateway's lookups took over 200 ms. Two dead
servers made none late. The shorter hedge delay across sites had lowered that to 4% to 5%, which still broke the promise.

**Cause.** The loss estimate saw only successes once a member was avoided. Hedges complete a read before its retransmissions time out, and
nothing waits for a probe. The answered retransmissions of one round trip reset the estimate, so the member was used again at once.

**Fix.** From a round trip of 10 ms on, the estimate of an unhealthy member falls by at most one step for each round trip, and a probe that is
unanswered when the next is due counts as a loss. No lookup was late afterwards with 30% loss, with 10% loss, or with two servers cut off in turn:
p99 was 94, 86 and 102 ms, in one run each.

**Cost.** Across sites, a member returns to use some seconds after its last loss. The other members take its reads meanwhile.

**Test.** `TestLossyMembersStayAvoidedAcrossSites`.
