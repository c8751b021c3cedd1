# A grid of combiners, and retries under congestion

**Problem.** The registry workload failed two thirds of its lookups on 600 servers ([fleet-scale.md](fleet-scale.md#the-registry-workload-collapsed-600-servers)).
A front end has 120 relays and about 50 reads a second for each, so almost no datagram is shared. The first remedy spaced the datagrams to each relay by up to 100 ms, and
stayed off. **None of the changes below has run on a large fleet of machines.**

## The grid

For one rate of datagrams, a calculation favors an extra hop over waiting. At 6,500 a second, a server that talks to 120 relays must wait 27 ms for each, four times in a
lookup with sibling glue. One that talks to a row and a column of 11 waits 4 ms, ten times. [combiners.md](combiners.md) had rejected the grid for the plain workload, which does not need it.

The model now also fills datagrams at 1,400 bytes, with pages of 600 bytes. It ran 600 servers at 2 M lookups/s, with 0.54 page reads for each registry lookup. Each cell is one deterministic run.

| Workload | Rules | Link, datagrams/s | Healthy: datagrams per lookup | Healthy: p99, ms | Two domains down: p99, ms |
| --- | --- | --- | --- | --- | --- |
| Plain | None | 36,000 | 2.12 | 17 | 21 |
| Plain | All | 36,000 | 2.12 | 17 | 26 |
| Registry | None | 36,000 | 3.94 | 286 | 38% failed |
| Registry | The grid alone | 36,000 | 2.05 | 40 | 40 |
| Registry | All but the grid | 36,000 | 3.67 | 22 | 331 |
| Registry | All | 36,000 | 2.05 | 40 | 40 |
| Registry | All but the grid | 18,000 | 2.51 | 37% failed | 82% failed |
| Registry | All | 18,000 | 2.04 | 51 | 350 |

Where links have room, the grid costs latency: 18 ms of p99 in that table, and 9 to 10 ms on 245 servers at five sites. At 120 servers it would save a seventh of the datagrams, by calculation, and is not used.

**A wrong threshold.** The first rule took the grid whenever a tick held 2.5 items for each neighbor. With 250 processes on 5 cores, each of which ran only 20 to 40 times a second, it
failed 20% of the lookups, against 0.5% without it. The scheduler had already batched the reads, and the extra hop passed the 300 ms at which the congestion window sheds. The rule now
estimates the datagrams a second that the grid saves, with the lateness of the loop included. It first did so from all items, and a relay of a hot name then
lengthened its tick for reads that were not its own.

The grid also replaced the hashed choice of combiners for hot groups. A front end's combiner now serves 11 groups, so pacing by combiner raised p99 of an even load from 0.3 to 3.2 ms in a unit test. The pacing is by group.

## Retries under congestion

The grid alone did not end the collapse. In a model of 245 servers whose links were 57% busy, one stall of 100 ms failed up to 75% of the lookups, for over a second. Three kinds of datagrams
leave the grid, and so share nothing: retries, first attempts that avoid a relay that looks silent, and those that follow a notice that a relay is cut off. Only the first kind was paced.

All three now wait while no server has answered a later request, as RACK (RFC 8985) does for TCP. The tick also grows with the queueing delay.

| Rules, cumulative | Slowest link that survived the stall without a failed lookup, datagrams/s |
| --- | --- |
| The grid | 36,000 |
| Retries wait | 24,000 |
| The tick grows | 15,000 |

The links tried were 36,000, 24,000, 18,000, 15,000 and 12,000. The spacing of up to 100 ms starved the reads for a combiner, which shared its pacer, and was deleted with its setting; commit 4aeba2a has it.

**Real processes.** `PACKET_RATE=3000 NODES=60 RATES=3333 NAMES=100000 benchmarks/one-domain.sh` ran on 6 cores, alternately. The load and the limit begin together, and each run lasts 5 s. No answer was wrong.

| Build | Unanswered lookups, % | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 4aeba2a | 30 / 28 / 26 | 623 / 516 / 541 | Infinite |
| Only the retries wait | 40 / 42 / 45 | 737 / 786 / 852 | Infinite |
| Only the tick grows | 0.16 / 1.67 / 0.14 | 48 / 63 / 47 | 385 / infinite / 401 |
| Both | 0 / 0 / 0 | 45 / 44 / 45 | 279 / 262 / 279 |

So the wait alone does harm where the first attempts already exceed the link, and helps once the tick has brought them below it.

## The grid with real processes

The same script ran 250 servers on 17 cores with `PACKET_RATE=3500`. Each of the 50 loaded servers got 1,667 lookups a second in two steps, and then 2,500. No answer was wrong.
A cell is the share of unanswered lookups in percent, or the p99 in ms, with one figure for each run.

| Build | First step | Second step | p99 of the second step | At 2,500 | p99 at 2,500 |
| --- | --- | --- | --- | --- | --- |
| 4aeba2a | 100 / 100 / 100 | 39 / 24 / 36 | Infinite | | |
| All but the grid, first series | 79 / 95 / 1.1 | 0 / 0.79 / 0.05 | 344 / 737 / 369 | | |
| The grid if it saves 3,000 datagrams/s | 0 / 77 / 0 | 0 / 0.13 / 0.05 | 295 / 426 / 311 | | |
| All but the grid, second series | 0.59 / 0.25 | 0 / 0 | 303 / 246 | 16 / 5.9 | Infinite |
| The grid at 3,000, below 8 ms of lateness | 0 / 0.39 | 0 / 0 | 319 / 233 | 0.04 / 0 | 258 / 242 |
| The same at 2,000 (chosen) | 0 / 0 | 0 / 0 | 225 / 205 | 0 / 0 | 221 / 205 |

A sudden load can thus still fail most lookups of its first seconds. A fleet that follows the queueing delay also keeps its links full, so p99 stays near 200 ms.

The bound on lateness comes from 600 servers on 16 cores without a packet limit. At 1,667 lookups a second they left 3.2 / 1.0 / 2.5% unanswered with the grid, and 1.9 / 1.1 / 0.4% without it,
for the same CPU time. That run was not repeated with the bound.
