# A link layer for reads, invalidations and values (built, not in use)

**The problem.** Reads are repeated end to end, through relays, combiners and direct fallbacks, and five pacers try to bound the result
([W5](bugs/W5-signed-zone-on-600-servers.md)). A prototype that repeated frames on each link did not collapse, but its fixed credits failed behind slow machines ([full size](full-size.md)).

`peer/link` is that layer, without I/O. **No process uses it.** All figures are from its tests, in virtual time, with ticks of 2 ms, requests of 24 bytes and replies of 220.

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

## Before reads can use it

- It needs a datagram kind of format 4, and one link for each read loop of a peer. Gateways and commands have no server ID, and the frame size is not yet that of each path.
- A requester's address must be proven before it gets large replies, as in `readclient`.
- It allocates for each frame. Its CPU time has not been measured.
- A link that was silent can take a second to return, and a dead server's messages still go to the detour until they expire.
- Cells no longer need it for their reads: they read directly, and repeat a request only on evidence of a loss ([cell reads](cell-reads.md)). That is its main rule, without its state.
