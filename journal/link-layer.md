# A link layer for reads, invalidations and values (not chosen)

**The problem.** Reads are repeated end to end, through relays, combiners and direct fallbacks, and five pacers try to bound the result
([W5](bugs/W5-signed-zone-on-600-servers.md)). A prototype that repeated frames on each link did not collapse, but its fixed credits failed behind slow machines ([full size](full-size.md)).

`experiments/link` is that layer, without I/O. **No process uses it.** All figures are from its tests, in virtual time, with ticks of 2 ms, requests of 24 bytes and replies of 220.

| Case | Result |
| --- | --- |
| 20,000 reads/s at 300 ms: from the start, or after 1 or 100 ms | None fails; p99 304 ms |
| 10% loss, at 200 and 20,000 reads/s | None fails; p99 25 and 13 ms |
| 8 servers whose interfaces pass 1,000 frames/s, at 2 and 10 times their capacity | 75% to 77% of the capacity is answered within 1 s |
| The same, 1 s later at half of the capacity | p99 47 ms with a queue of 300 ms. With one of 20 ms it is 202 to 223 ms, which misses 200. |
| One flow at five times its link's capacity | p99 87 ms for another flow, 55 ms for urgent messages, 64 ms for bulk ones |
| A server that runs once in 60 ms | p99 61 ms, and under 5% of its requests arrive twice; another server's p99 stays 4 ms |
| One link of three servers is cut | None fails; the slowest takes 104 ms |

## What failed

| Rule | Effect | Replaced by |
| --- | --- | --- |
| A window for each link is enough. | The eight servers answered 2% to 56%. The smallest windows and the bare acknowledgements of seven links exceeded the interface. | Frames that are not full are one queueing delay apart. Losses stand in for the delay of a small buffer. |
| A jump of the round trip is distance. | An overload begins with a jump too. | The jump is revoked if the delay goes on rising. |
| Only one jump counts. | A longer path shows in two steps, one for each direction, and 94% of the reads failed. | Two count. |
| A link is silent after three probes. | The server that runs once in 60 ms got 21% of its requests twice, and a step to 300 ms failed 7%. | It also takes 100 ms, and frames flow for 1 s more. |
| A backlog of replies pauses all requests. | The flooded flow cost another one 26% of its reads. | The header names the backlogged flows. |

## Against the read loop

The read loop got the layer's main rules without its state: a window from the measured rate, a tick that follows the queueing delay, and no repetition to a server that is
still answering earlier requests ([admission of lookups](admission-of-lookups.md)). Both ran with interfaces of 1,000 frames a second and queues of 300 ms, at 2 and 10 times
the rate that full frames would carry. The layer had 8 servers and single requests. The read loop had 10 servers, registry lookups of two quorum reads, and no cached values.

| Design | Answered, in percent of that rate | p99 a second later at half of it, ms |
| --- | --- | --- |
| The read loop without cells, with a fixed tick | 6 / 7 | 88% fail |
| The read loop without cells | 57 / 55 | 281 / 313 |
| The read loop in a cell | 64 / 63 | 187 / 192 |
| The link layer | 75 to 77 | 47 |

**The layer is still better here,** and it reaches its rate after one second, where the read loop needs four. It was not chosen because the read loop now survives the same overloads, and because the layer would replace little.
It needs a new datagram kind, proofs of addresses, links for gateways, and frames without allocation. The pacers of hot groups would stay too, as the next table shows, since a link bounds one sender and they bound all together.

Each pacer was removed in turn, in the model of 600 servers with two hot names.

| Pacer | Without it |
| --- | --- |
| Reads to and from a combiner | A relay gets 28,600 datagrams a second instead of 6,800, and p99 is 126 ms instead of 30 when two domains fail. |
| Requests past the combiners | A saturated group gets 27,900 instead of 9,100. |
| Retries of a combiner | It gets 12,700, and p99 is 53 ms. |
| All retries of a front end | Nothing changes in the model. In the unit test in which every group is late, the count that it bounds is 26,900 against a limit of 6,250. |
| Datagrams to one relay | Nothing changes in the model, whose ticks and combiners bound them first. In the unit test without those, a relay gets 1,000 against a limit of 130. |

The last two are the candidates for deletion. The read path therefore has 101 named numeric constants, against 80 at 2f04df9, and the goal of 25 is missed.
