# Admission by queueing delay

## Problem

The [budgets](flood-admission.md) guessed at a flood by its rate. They dropped 14% of a failover's queries at 51% CPU, and two thirds of a known
resolver's NXDOMAIN answers in a flood that Knot DNS answered in full. They also passed loads that starve a server: 64 pipelined connections
left 0.4% of the UDP queries in time, and random labels below delegations 30%.

The replacement refuses nothing until a queue stands. Each network then has a quota that halves with the delay. The rise detector is deleted,
so a flood below the capacity is now always looked up. That was the explicit price.

Unless stated, each figure below is one run of `bench attack` on a shared machine: one core, a signed registry zone, 3,000 ordinary queries a
second from 2,048 resolvers, and a flood of 5 s. It is the share of existing names that was answered within 200 ms. The machine's speed varied by a
factor of two between runs, so the losses in each 100 ms were more telling than the totals.

## What each change gained

| Change | Flood | Before | After |
| --- | --- | --- | --- |
| The minimum quota of suspect queries needs credit from other lookups, in the kernel filter too. | 600,000 random names a second through all resolvers, with the filter | 88.9% | 97.3% |
| Rare prefixes are suspect while most queries have one. | 150,000 random labels a second below delegations | 43% | 99.6% |
| The integral term, with a smaller allowance of the kernel filter before an overload | The first flood | 97.3% | 99.9% |
| The integral term | Existing names at all five servers: updates over UDP that were acknowledged | 98.86% | 99.94% |
| The circuit breaker | 200,000 to 250,000 random names a second: reads that the front end started | 70,000 a second | 6,200 a second |

About 0.5 points of the third row come from a lower update rate, because the generator reads new names back before the filter has them.

## The start of a flood

A socket holds 45 ms of a flood of 200,000 a second, and every count is 0 when the overload begins. A minimum quota of 8 for each of 2,048
networks is 16,000 lookups, which overflowed the socket for half a second. The first fix was a critical level at which the minimum fell to 1.
It failed on 3 of 60 seeds of the model, and the kernel filter lacked it. One credit for all networks bounds the sum instead.

## The delay must not be the level

With only a proportional term, a quota of 650 needs a delay of 58 ms, at which the socket is 60% full. Linux also releases a UDP socket's memory
in quarters, so the measured fill has a sawtooth of 25%, which is five halvings. Each stall then overflowed the socket and lost updates. Steeper
quotas would have amplified the sawtooth. The integral term keeps the queue at 10 ms, where the sawtooth is small too.

## Random labels below existing names

| Option | Verdict |
| --- | --- |
| Give every name below a stripe half of the cost quota. | Built: 43%. Both quotas were near their minimum, and one halving is less than the noise. It also halves `www`. |
| Take long prefixes for suspect. | Not built. It fits one generator. |
| Keep the majority prefix of each slot by votes. | Built. It lost prefixes of 25 queries a second, and two common ones that shared a slot, in 1 to 3% of the model's seeds. |
| Two slots, in which a repeated prefix outlasts 255 others | Chosen. |

An attacker can use `www` instead. That flood cannot be told from ordinary queries, and gets a fair share.

## Spare capacity is not free

A front end that fills its capacity with a flood passes three reads for each lookup to the members. With two of five servers flooded at 150,000
a second, each started up to 37,000 reads a second, against 2,000 with the budgets. In a fleet that is several times the ordinary load.

| Option | Verdict |
| --- | --- |
| Count lookup latency above a baseline as delay. | Not built. The baseline rises by a round trip between sites when two domains fail, which would drop queries with capacity to spare. |
| Hold the lowest quota while the offered rate exceeds the rate served at saturation. | Not built. It needs about a second at full load to measure, and a wrong measurement persists. |
| Let replies carry the member's queueing delay. | Not built. It is the direct signal, and the next step for floods below a front end's capacity. |
| A circuit breaker that opens while most queries are refused as unknown | Chosen. A small excess keeps its goodput, and a stall opens it for 0.4 s at most. |

The breaker leaves out hot names and new networks, because a small zone and a failover look like those.

## Wrong guesses

- A flood at one group was not recognized, and I suspected the balance of lookups. The sample counted the queries that the cost quota had
  refused, but not their shards, so no shards ever had most of it.
- With the kernel filter the process sees only ordinary queries, and took them for the cause of a queue that the kernel's work had caused.
  It now counts the kernel's drops.
- I took a query's age for the queue's delay. On a starved machine dnsperf lost most of its queries, and the code showed one cause: the integral
  term grows with every gap of the scheduler, which no refusal shortens. The delay is now at most the duration of the backlog.

## The total limit of responses

dnsperf and a reflection attack send the same packets, so no rule can pass one and bound the other. A TCP query that lifts the limit for an hour
would still have needed a manual step. The limit instead spares queries between two private addresses, where no third party can be the victim.

## Size

| | Budgets | Now |
| --- | --- | --- |
| Lines of `dns/admission` | 917 | 828 |
| Lines with the kernel filter, the set of names and the listener's part, without AF_XDP | 2,713 | 2,678 |
| Named constants of the policy | 46 | 28 |
| Named constants of the set of names | 21 | 21 |

A worker has one level, from its queue's delay and fill and from its unfinished lookups. Lost requests and slow lookups are no longer signals.
The backlog time still steers queries between workers, and the shed share still decides readiness.

## At the limit of a core

Two runs had suggested that the budgets of a6faf98 did better at the limit. These runs alternated the builds on reserved cores of a busy machine.

| Flood, queries a second | Measure | Budgets | Now |
| --- | --- | --- | --- |
| 570,000 to 590,000 random names, with the kernel filter | p99, ms | 352 / 94 / 31 / 115 | 234 / 152 / 44 / 41 |
| 200,000 forged | Answered, % | 99.4 / 99.4 / 99.3 | 94.7 / 98.1 / 98.9 |
| 240,000 forged | Answered, % | 70 / 81 / 55 | 71 / 43 / 61 |

With the kernel filter, the host's noise exceeds any difference. The suspects were a stale level and the state in which the program drops every
query. Three traces of each 100 ms showed neither: the longest gap between batches was 87 ms, and the level stayed below `FullLevel`. The delay
came from ticks in which the process handled only 300 to 400 queries, and from the 5,000 queries that pass before the counts exceed the quota.
The collapse to 11% on a contended host did not recur, so its cause is not established.

The trace of the forged flood showed a bug. At the highest levels, the quota of one network's cost refused the new networks before their own quota
did. Those refusals left the balance of lookups high, so the minimum quota applied to every resolver, and only 210 to 260 of 390 ordinary
queries in 100 ms were admitted. The new networks are now exempt from that quota. At 240,000 a second, the result before the fix was 46 / 46 / 56.

The remaining loss at 200,000 is overflow of the socket, 0.1% to 3.6% against none. The flood gets the spare capacity, so the socket is already
a third full when a stall begins.

| Option | Verdict |
| --- | --- |
| Integrate the fill as well as the delay. | Built: 64 / 63 / 73 against 61 / 65 / 79. The host was then too slow to receive the flood, so the comparison shows nothing. |
| Open the circuit breaker for new networks too. | Not built. A failover at twice the capacity would get almost no answers over UDP. |
