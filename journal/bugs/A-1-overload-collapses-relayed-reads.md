# A-1: an overload collapsed relayed reads

**How it showed.** 40 servers answered almost nothing at twice their capacity, and clients that retry kept them so after a spike of 3 s.

**Cause.** The congestion window queued single reads, and shed them after 100 ms. It did so at relays too. At its minimum of 16 reads, hardly any lookup got all of its
reads, and the processors went to failing the others. Admission saw none of this, and thousands of resolvers were each within the minimum quota.
A starved front end also answered its socket's queue in order, a second late.

**Fix.** The window counts a front end's own lookups, and delays no read. Admission takes it for a queue, and above it lowers the minimum quota to 0, so a query is refused before its first read.
The window moves in proportion to each read's distance from its target. A socket that stays late drops its oldest queries.

**Measured,** with 40 servers on 2 cores and the load on 2 others, on a machine with a load average of 90 to 150. The capacity itself varied from 27,000 to 58,000 a second, so these figures are rough.
Each is one run, and gives the answered share of the capacity in seconds 3 to 7.

| Build | At twice the capacity | At three times | Retrying clients at 70% load, after a spike of 3 s |
| --- | --- | --- | --- |
| 2f04df9 | 89%; 2%; 1% | 30%; 1%; 1% | 1% to 3% were answered until the run ended, in three runs |
| Whole lookups, halving as before | 48% | 73% | |
| With the drop of late queries | 67% | 92% | |
| With the proportional window, aiming at 300 ms | 81%; 109% | 96% | 85% were answered, but after the first retry, so the storm lasted |
| Aiming at 100 ms after a congestion | 81%; 85%; 47%; 55%; 70% | 97%; 51%; 70%; 71% | It ended after 5 s in two runs, and not within 16 s in a third |
| **Aiming at 200 ms** | 53%; 62% | 84%; 71% | It ended after 5 s, in one run |

A target of 300 ms has the best goodput, but clients repeat such lookups. One of 100 ms refuses too much on machines that are slow at any load.

**Not reached.** The goals were 80% at up to ten times the capacity, and a recovery within 1 s. Two cores could not generate ten times. The first two seconds of an overload are nearly lost,
because the window closes only once the mean has passed 300 ms. Links that complete no read at all still give it no signal ([W5](W5-signed-zone-on-600-servers.md)).

**Tests.** `TestFullWindowRefusesTheBusiestNetworksFirst`, `TestOnlyAStandingBacklogDropsLateRequests` and `TestCongestedNetworkKeepsItsGoodputAndRecovers`.
