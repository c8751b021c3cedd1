# J19: the admission drops ordinary queries in some floods (partly fixed)

**Found by** the review of documented limits and of the journal.

**How it showed.** Ordinary queries were dropped for an attacked group, for an apex wildcard, for new names, below split points, from new resolvers,
and after a pause.

**Cause.** The admission judges a query by its name and its network, and in these cases neither tells it from the flood.

**Fixes.**

- The [rule](../../docs/floods.md#the-rule) drops nothing without an overload, and charges each network for its own queries. That removes the
  drops of a rising load. The kernel filter leaves the names below online split points to the process.
- The backlog of a pause filled half of the socket, which counted as an overload. It is now ignored while it shrinks (`admission.StallFilter`). A gateway with 10,000
  queries a second, 70% of them for absent names, refused about 7,000 after each pause of 0.8 s, and now refuses none.

**An attempt that was undone.** A name that an apex wildcard may answer counted as existing if it recurred. In a flood of 40,000 random names a second, names with 40
queries a second each went from 0% to 100% answered, and those with 4 to about 30%. But each version let some flood displace existing names, which is worse:
see [N200](N200-wildcard-flood-refuses-existing-names.md) and [N203](N203-two-zone-flood-is-admitted.md).

**What remains.** In the model, the flood has four times the capacity, and comes from networks that each send about as much as the busiest ordinary resolver.

| Ordinary queries | Answered | Why no change was made |
| --- | --- | --- |
| Names that an apex wildcard answers | 2% | They equal the flood in name and in rate. A higher quota of the circuit breaker admits the flood as well. |
| Names of an attacked group | 64% | The same. A learned profile of each network would separate them, but also refuses every legitimate change of traffic. |
| A new resolver that never retries over TCP, in a forged flood | 19% | Only its repetition tells it from a forged address, and a flood can repeat addresses too. |

A flood that is less than two thirds of one resolver's queries may not become suspect, because each other lookup takes 2 off its count. With existing names at 80% of the capacity,
and such a flood under an apex wildcard, 12% to 14% of them failed in two of three runs. One of those runs preceded these fixes. The cause was not traced.

By reading, a new name is unknown until the next poll of the name filter.

**Cost.** A flood that starts during a pause is limited up to 125 ms later.

**Tests.** `TestNoQueryIsRefusedAfterAPause` and `TestFloodThatStartsDuringAPauseIsLimited`. The three
`TestKnownBugJ19` tests of `internal/dns/admission` fail, with the build tag `knownbugs`.
