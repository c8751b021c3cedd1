# The main job at full size: long attacks, and the recovery

Commit f74660f3 ran a core of 60 and 18 cells of 30 on 300 virtual machines of 5 cores, with an MTU of 1,500, 40 M signed names, 2 M lookups and 20,000 updates a second.
It used `benchmarks/machines/` with another seed and longer steps. Each row is **one run**. User-space tunnels carried the packets, and the processors differed.

**The question.** All published figures are from attacks of 9 s, and the load ends before the attacked servers return. Does the fleet hold through a longer attack, and through its end?
That depends on what 18 cells ask of one core at the same moment, so it needed the 600 servers.

## It holds during an attack, and collapses when the attack ends

| Two of five domains | Failed lookups | Lookup p99, ms | Updates acknowledged | CPU time withheld |
| --- | --- | --- | --- | --- |
| The limit: one bare round trip, paused | 0 | 30 | | 10% |
| Healthy, 45 s | 0 | 78 | 100% | 7% |
| Flooded for 60 s | 0.0008% | 115 | 100% | 7% |
| Paused for 9 s | 0.0002% | 184, and 279 in the worst second | 99.97% | 14% |
| Paused for 90 s | Under 0.05% | 113 in the median second; 5 seconds above 200, all 72 to 79 s into it | 100% | 9% |
| **0 to 10 s after they resumed** | 0.15% | 422 in the median second | 85% | |
| **10 to 15 s after** | **7%** | Infinite | **66%** | |
| **15 to 30 s after** | **34%** | Infinite | **24%** | |
| The next 60 s, with a flood from their 15th | 15% | Infinite | 60% | 8% |
| The next 150 s, with the two domains killed for 30 s | 4% | Infinite in most seconds | 81% | 10% |

The last two rows began in the collapsed state, so they do not show what a flood or a kill does alone. The healthy and the flooded row ran after the recovery. The fleet was healthy again 330 s after the first return, which was 78 s after the load had ended.
**This is a rebuild storm, and it breaks promise 4 while no server is down.** The causes are N561 to N566; see [recovery-of-cells](recovery-of-cells.md). This sequence is from the servers' logs and from `status`:

| Seconds after the return | What happened |
| --- | --- |
| 0 | Each of the 216 returned servers of the cells discards all its shards, although it lacks only 90 s of updates. The 24 of the core start to catch up. |
| 3 to 7 | Their backlog takes the leaders' window, and the members that serve the lookups get no more values. |
| 9 to 30 | Returned servers become leaders with empty buffers, and order those members to fill too. For 32 shards, members that were never paused discard their data, often all 54 at once. |
| From 19 | Fills and lookups overload the core (inferred). It takes eight running servers for failed, and moves 59 of their members. 7.5% of the names then lack a quorum. |

**Answers.** The verifier flagged 41,174 answers in the last two rows. All 6,072 for which the machines' own results have details are of one kind: an update of the step before appeared late, some after more than 45 s.
In the 18 cases in which that machine knew the outcome, the update was unacknowledged, which the promises allow (N567). No answer was reported as stale. A separate check read 12,176 acknowledged updates in the cells during the flood of the third row and after it, and all were current. It did not run during the collapse.

**An import** of the 40 M names with all cells active took 471 s: 155 s to read, check and sign, and 316 s to store. Meanwhile the cells' values lagged by up to 8 s.

## Where the time goes

This is the pause of 9 s, at 6.2 times the limit. The *limit* is one batched round trip to the first two of four machines of the cell, in the same cluster.

| | p50, ms | p99, ms | p99 of the median machine | Of the 90th percentile | Of the slowest |
| --- | --- | --- | --- | --- | --- |
| Limit | 4.1 | 30 | 12 | 40 | 88 |
| Lookups | 19.5 | 184 | 156 | 213 | 393 |

| Machines that are not attacked | Servers computing | In the kernel | Generator | Network and other | Withheld | Idle | Disk busy | Packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cells, the fastest 90% by p99 | 12% | 6% | 7% | 14% | 11% | 50% | 0% | 11,200 |
| Cells, the slowest 10% | 11% | 7% | 8% | 8% | 38% | 28% | 0% | 8,100 |
| Core | 21% | 10% | 0% | 25% | 15% | 28% | 41% | 26,000 |

| On average | Healthy | Flooded | Paused for 9 s |
| --- | --- | --- | --- |
| Lookup p99, ms | 78 | 115 | 184 |
| Reads that find their key pending | 4.4% | 4.6% | 5.0% |
| Wait of such a read for the core, ms | 34 | 44 | 64 |
| Round trip from a leader to a cell, ms | 19 | 24 | 23 |
| Commit, ms | 43 | 61 | 99 |
| Round of writes, ms | 127 | 180 | 277 |
| Packets in the core for an update | 35 | 22 | 24 |

**The cells wait, and what they wait for is the core.** The last machines were last because their hosts withheld half of their CPU time, but the median machine is already at 13 times its limit.
Over 1% of the reads are pending, so those set p99, and it rises with the time that a write takes. That is 30 to 70 times a bare round trip. The core's machines pass over twice the packets of the others,
because each leader sends to every member of 18 cell groups. That this is why they are slow is inferred.

With two domains paused, 4% of the updates that got a serial had it within 2 s in the short step, and 90% in the long one. Without an attack it was 99.7%.
