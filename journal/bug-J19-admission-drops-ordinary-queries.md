# J19: the admission drops ordinary queries in some floods (open)

**Found by** the review of documented limits and of the journal.

**How it showed.** Ordinary queries were dropped for an attacked group, for an apex wildcard, for new names, below split points, from new resolvers,
and after a pause.

**Cause.** The admission judges a query by its name and its network, and in these cases neither tells it from the flood.

**Fix.** The [rule](../docs/floods.md#the-rule) now drops nothing without an overload, and charges each network for its own queries. That removes the
drops of a rising load. The kernel filter leaves the names below online split points to the process.

**What remains.** In the model, with a flood of four times the capacity from other networks, ordinary resolvers get 2% of their answers from an apex
wildcard, because the circuit breaker limits every network. They get 64% of those for an attacked group. A new resolver that never retries over TCP
gets 19% in a forged flood. After a pause of 2 s, the backlog counts as an overload, and 24 later queries are refused. By reading, a new name is still
unknown until the next poll of the name filter. Each needs a change of the rule, and none was attempted.

**Tests.** The four `TestKnownBugJ19` tests of `internal/dns/admission` fail, with the build tag `knownbugs`.
