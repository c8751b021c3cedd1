# Sampling a flood in the socket's filter

## Problem

[Admission by delay](admission-by-delay.md) refuses a query only after the process has read it. At 220,000 forged queries a second, `perf` gave
half of the core to software interrupts, and most of the rest to reading and refusing. The socket then overflowed, which drops ordinary queries
too. The flood also got all spare capacity, so the socket was a third full whenever a stall began.

All figures are from `bench attack` on 4 cores of a busy host: one each for the flooded server, the four other servers, the flood and the load.
They are the share of ordinary queries for existing names that was answered within 200 ms, with one figure for each run.

## Options

| Option | Verdict |
| --- | --- |
| Open the circuit breaker for new networks. | Not built. It saves the lookups but not the reading, so the limit would stay at three times Knot's rate. |
| Attach a fixed filter while the breaker is open. | Not built. Each test of the capacity would overflow the socket. |
| Pass a random share of each source that the gate mostly refuses, and adapt that share. | Chosen. The gate still sees every source and decides, so no test of the capacity is needed. |

An [earlier entry](kernel-filter.md#without-privileges) rejected the known networks in a classic filter, because it holds too few bits for 50,000 of
them. That limit stands, and the benchmark's 2,048 resolvers are a favourable case. A dense bitmap only passes more to the gate. The list of single
networks is exact, so its gain does not depend on the number of resolvers.

## What each change gained

| Change | Flood, queries a second | Before | After |
| --- | --- | --- | --- |
| Sampling the new networks | 300,000 forged, after only 6 s of ordinary queries | 63.6 | 96.3 |
| Sampling single networks | 300,000 existing names from 100 resolvers | 85 / 51 / 67 | 98 / 86 / 97 |
| The same, as answers to the flood in thousands a second | The same | 59 / 1 / 15 | 68 / 25 / 45 |
| The kernel filter reserves the last tenth of the queue for established networks. | 480,000 to 560,000 forged, in consecutive series | 98.9 / 99.3 / 99.2 | 99.85 / 99.94 / 99.94 |

The capacity for that flood of existing names was 98,000 / 90,000 / 89,000 a second, so the goodput is 70% / 27% / 51% of it. A goodput of 90% at three times
the capacity needs a drop that costs under 5% of a lookup, or 0.5 µs. Here the software interrupts take about 2 µs up to the socket's filter, and over 1 µs with the kernel filter.

## What failed

| Attempt | Result |
| --- | --- |
| Halve the share of the new networks one step at a time. | Six compilations of 2 ms each fell into the start of the flood. The share now jumps to the measured ratio. |
| Let the share of a single network jump too. | Two heavy networks differed by over 10% in 31 of 60 seeds of the model, because refusals come in bursts. |
| Adjust single networks before the tick ends. | In 2 of 120 seeds, a resolver that carried random names was sampled, and lost existing names. |
| Compile the established networks once a second. | A network that had just proved its address lost up to 36% of its next 2 s of queries. A proof now causes a compilation. |

## Removing mechanisms

| Mechanism | Without it | Verdict |
| --- | --- | --- |
| Grades of age among the new networks | No test of the model failed in 60 seeds. | Removed |
| Batches that grow with the share of refusals | 99.8 / 96.4 / 96.6 against 94.4 / 100 / 98.5, at 270,000 random names | Removed |
| No cost quota while the kernel filter's drops cost more than the lookups | 99.9 / 98.1 / 98.0 against 96.7 / 99.8 / 92.0, at about 620,000 random names | Removed |
| The balance of lookups | Two tests failed. | Kept |
| The credit of suspect queries | 9 of 20 seeds failed. | Kept |
| The decay of the longest queue | The test of a waiting connection failed. | Kept |
| Marks for hot keys, beside those for shards | No test failed. A new one fails in 20 of 20 seeds. | Kept |
| A lower weight for new networks than for suspect queries | No test failed. A new one fails in 20 of 20 seeds. | Kept |
| Counting a stall only in part | No test failed. The model has no stall within a backlog. | Kept, with no measured gain |

Flood admission grew from 2,679 lines to 3,002, and from 49 constants to 53. The 21 constants of the set of names were not examined.

`TestProgramGivesTheVerdictsOfTheGate` failed in 3 of 120 runs before these changes. The program's credit of suspect queries started at 0, and the gate's at its
maximum. The test's filler name could also become hot, which by reading explains one later failure. About 350 runs passed after both fixes.

## Avoiding flooded members

Two servers on one core got 100,000 forged queries a second each, and the three others shared a second core. The p99 of those three was 7.8 / 5.9 / 12.5 ms,
against 2.4 / 2.6 / 5.1 ms without a flood. The admitted part of the flood raised the reads that two of them served from about 4,000 to 45,000 a second, which no
choice of members changes.

The reader's model then gave each member random pauses, with a mean of 0.3 ms. The table has the p99 in ms on 5 servers at 5,000 lookups a second, which is 2.0 without an attack.

| Estimate of the round trip | Two members pause for 1 ms | 3 ms | 10 ms |
| --- | --- | --- | --- |
| It falls at once, as today. | 4.5 | 4.9 | 4.2 |
| It rises at once and falls by a quarter. | 4.4 | 5.0 | 3.4 |
| A mean over 8 samples | 4.5 | 5.6 | 3.1 |
| The same, and healthy only within 1.5 times the third member's plus 0.25 ms | 3.6 | 4.7 | 2.1 |

None reaches 1.25 times, and the last one fails `TestFailedRelaysAreAvoidedAndUsedAgain`. Member choice is therefore unchanged. Replies that carry the member's
queueing delay, as an input of the flooded front end's quotas, remain untried.
