# Offloading the lookups of a starved server

**The problem.** At full size one machine, whose host withheld 66% of its CPU time, had 97% of all failed lookups. [Neighbors](neighbor-reads.md) had taken its serving away,
and the [stall allowance](starved-servers.md) kept it from dropping queries early. Its own lookups still needed all the time that it got.

**The limit.** In a profile of a cell's server, about 36% of the time went to what a server with clients cannot avoid: the DNS socket, parsing, admission, wake-ups and a few peer datagrams.

## Options

| Option | Verdict |
| --- | --- |
| Pass the datagram on, and let another server answer the client. | It would have to forge the source address, and to share cookies, TSIG state and rate limits. |
| Pass the datagram on, and relay the response. | The same sharing, and the other server would see one client. |
| **Pass the question on, and get the answer.** | Chosen. Everything that concerns the client stays where it was, and the listener has not changed. |
| Make the lookup cheaper. | Its profile is flat. |

| Rule | Why |
| --- | --- |
| A loop offloads from 80% utilization on, stalls included, for 2 s that double up to 16 s. | Offloading hides the shortage that it relieves. |
| Only a server that has just reported spare time gets lookups: under 60% utilization, under 15% stalls, and open windows. | An overloaded cell then exchanges only probes. Without the stall share, an idle server on the starved machine offered its time. |
| A loop that receives over 20,000 queries a second offloads none. | Its admission would otherwise let about twice as much of a flood through. |
| An executor never offloads a lookup again, and answers only a proven address. | No loop, and no amplification. |
| After 100 ms, plus half of the stall allowance, the lookup also starts locally. An executor that is 50 ms overdue loses its turn. | With the timeout alone, a paused executor got its share for 400 ms. |
| Answers are compressed together. | Two of them fill a datagram, which would have been more packets than the reads take. |
| Failures, stale answers and answers from a newer catalog are repeated locally. | The server with the client decides on them, and learns of the catalog. |

## Result

`benchmarks/starved.sh` ran on 4 cores of a busy machine, with the builds alternating. One server gets 6,200 registry lookups a second for 7 s, without updates, and signals stop it for 50 ms on average.
No answer was wrong.

| Share of the time in which it runs | Build | p50, ms | p99, ms | Unanswered | Its CPU time for a lookup, µs |
| --- | --- | --- | --- | --- | --- |
| 33% | Before | 41 / 36 / 41 | 336 / 242 / 344 | 0 | 18.7 / 17.7 / 19.8 |
| 33% | After | 40 / 40 / 40 | 254 / 254 / 254 | 0 | 11.5 / 12.0 / 12.4 |
| 10% | Before | 111 / 129 / 147 | 623 / 541 / 516 | 0 | 16.8 / 16.8 / 17.3 |
| 10% | After | 86 / 86 / 94 | 360 / 279 / 328 | 0 | 7.8 / 8.5 / 9.9 |
| 6% | Before | 557 / 360 / 639 | Over 1% failed / 836 / 1,114 | 5.3 / 0 / 0% | 18.5 / 16.6 / 18.0 |
| 6% | After | 104 / 107 / 107 | 360 / 377 / 360 | 0 | 7.6 / 8.5 / 8.5 |

A lookup costs this machine a fifth of what it cost the starved one at full size, so saturation begins near 6% and not at 34%. Offloading halves the cost, and half of the rest is the kernel's.
The stalls themselves, of up to 250 ms, now set p99. The other servers of the cell had a p99 of 8 to 48 ms before and 24 to 49 ms after; the lowest ones are from runs in which the saturated server
was avoided throughout, which is a guess. **It has not run on many machines,** where packets cost more and the feed of updates takes a quarter of the time that no offloading saves.
