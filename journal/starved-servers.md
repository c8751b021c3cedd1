# A cell's server that gets a third of its CPU time

**The problem.** In the second run at full size, 3 of 162 machines lost 60% to 67% of their CPU time to their host, and caused most failed lookups. Their loops woke 20 times a second.
They repeated up to 45,000 requests in 9 s, shed reads at their windows, and dropped queries for their age. Each of those rules took the machine's own stalls for a queue.

**The change.** A loop averages over time the length of the stall that it is in, and tolerates eight times that, up to 600 ms. The windows and the queue of queries discount that allowance,
and no read times out before half of it. After a stall, new requests leave before the timeouts are handled, because a member that gets none has its old ones repeated.

| Option | Verdict |
| --- | --- |
| The longest recent stall | Not built. One stall of a healthy machine would delay its hedges for seconds. |
| The same rule without cells | Not built. Processes that share a saturated core stall too, and there a long queue sustained a retry storm ([A-1](bugs/A-1-overload-collapses-relayed-reads.md)). |

In the fleet model, the loop and the link of one front end are each stalled for 70% of the time, 50 ms at once on average. It gets 62,000 lookups in 10 s, with two domains down.

| Rules | Failed lookups | Repeated requests and hedges | Reads in the core |
| --- | --- | --- | --- |
| Before | 1,361 | 10,842 | 454 |
| The allowance | 0 | 0 | 0 |

The first version still deferred the lookups of a group that had been silent for 100 ms, and repeated their reads in the core 11,350 times. That limit now has the allowance too.
Sending new requests first changes nothing in this run. In one with other random stalls, it lowered the repetitions from 572 to 56.

One real server of a cell of 15 got 6,200 lookups a second for 6 s, and was stopped by signals for 50 ms at once on average. Each figure is one run, on a busy machine.

| Share of the time in which it ran | Answered before, % | Hedges and repetitions | Answered after, % | Hedges and repetitions | p99 after, ms |
| --- | --- | --- | --- | --- | --- |
| 28% | 82.4 | 535 | 100 | 0 | 721 |
| 20% | 88.6 | 8,143 | 100 | 0 | 1,114 |

The price is latency: the median rose from about 260 ms to 370 and 720, because no query is dropped to shorten the queue.
