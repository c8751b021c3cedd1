# The final design at full size, and its limits

**Questions.** One machine carries under 1% of the target's load, so it answers none of them.

1. Do [offloading](offloaded-lookups.md) and the [fixes for a pause](updates-in-a-pause.md) meet the target on 600 servers? Neither has run beside neighbors or 18 cells.
2. What do offloading and the [polls](cell-ticks.md) gain there, and how long does a fill with [digests](fill-digests.md) take?
3. At which rate of lookups, number of names, rate of updates and distance does the design break? Cells are alike, so a whole core and a few cells answer that.
4. What breaks with more cells, and with over 1,000 servers? Only the whole fleet shows that.

All runs used `benchmarks/machines/` with the registry workload, on virtual machines of 5 cores with an MTU of 1,500 and two servers of two threads each. Two domains of the core and of every cell were paused,
unless stated. **No answer was wrong in any of them.** The hosts withheld between 3% and 23% of the CPU time, and that share changes p99 more than any change of the code, so each row gives it.

## The brief's target

This is commit 1d317833 on a core of 60 and 18 cells of 30, with 40 M signed names, 2 M lookups and 20,000 updates a second. [Performance](../docs/performance.md#600-servers) has all six runs, each of which met the target.
The tables are from the first paused run, which had the highest p99 of the three together with the second, at 5.9 times the limit. The *limit* is one batched round trip to the first two of four machines of the cell, in the same cluster.

| | p50, ms | p99, ms | p99 of the median machine | Of the 90th percentile | Of the slowest |
| --- | --- | --- | --- | --- | --- |
| Limit | 3.6 | 17 | 8 | 25 | 55 |
| Lookups | 14 | 100 | 70 | 94 | 516 |

| Machines that are not attacked | Count | Servers computing | Servers in the kernel | Generator | Network and other | Withheld | Idle | Disk busy | Packets/s | MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cells, the fastest 90% by p99 | 145 | 12% | 6% | 7% | 16% | 4% | 54% | 0% | 11,500 | 7.2 |
| Cells, the slowest 10% | 17 | 12% | 7% | 9% | 12% | 26% | 35% | 0% | 9,100 | 6.2 |
| The slowest machine | 1 | 7% | 8% | 9% | 0% | 68% | 12% | 0% | 2,900 | 1.7 |
| Core | 18 | 19% | 9% | 0% | 28% | 7% | 38% | 26% | 25,800 | 16.5 |
| Its least idle machine | 1 | 13% | 9% | 0% | 16% | 36% | 25% | 51% | 19,300 | 11.9 |

| Cost | Servers' CPU time | Packets | Bytes |
| --- | --- | --- | --- |
| A lookup in a cell, with the cell's share of the updates | 72 µs | 0.91 | 574 |
| An update in the core, with the feed of 18 cells | 1.25 ms | 23 | 14,800 |

| Phase | Seconds |
| --- | --- |
| The importer reads, checks and signs | 30, 20 and 93 |
| The core stores the zone, before the cells start | 64 |
| All cells fill at once | 124 |

**Why the last ones were last.** The two slowest machines lost 64% and 68% of their CPU time to their hosts. Such a machine used to fail 0.07% of the fleet's lookups. In this run it failed none, and at most 0.006% in the others.

**What stands in the way of twice the limit,** which is 34 ms.

1. The machines are half idle, so they wait. A round of writes takes 141 ms, so 4.4% of the reads find their key pending. That is more than 1%, so those reads set p99: they go to a relay, wait 30 ms on average for the core, and often read a proof afterwards.
   With uniformly chosen updates, 0.3% to 0.4% are pending, and the median machine's p99 was 36 ms in place of 70, in two other runs.
2. The median lookup takes 14 ms against 3.6, because it waits for the [ticks](cell-ticks.md) of its server and of the members. Shorter ticks cost 45% more packets.
3. A lookup waits for its own machine and for three others, where the limit waits for two. The slow machines raise the fleet's p99 to 1.4 times that of the median machine.

## What offloading and the polls gain

These runs of commit add69761 were on 600 servers with 40 M names. A temporary switch turned the mechanisms off between the steps, which are in their order. The limit's p99 was 19.5 ms,
the hosts withheld 4%, at most 0.0001% of the lookups failed, and all updates were acknowledged.

| Variant | p50, ms | p99, ms | µs for a lookup | p99 of the slowest machine, ms | Withheld from it |
| --- | --- | --- | --- | --- | --- |
| Both | 12.0 | 70 | 68 | 225 | 37% |
| Neither | 14.1 | 90 | 61 | 336 | 52% |
| Both | 12.0 | 80 | 68 | 311 | 65% |
| Neither | 13.6 | 90 | 60 | 524 | 63% |
| Offloading alone | 14.1 | 80 | 62 | 233 | 28% |

The polls take 2 ms off the median for a tenth more CPU time. Offloading seems to take 10 ms off p99, which is one run. Both stay.
I had expected that offloading would decide whether lookups fail. None failed without it either, so **the calmer hosts are part of the gain over f60cd00e,** where they withheld 8%.

## The limits

Each row raises one thing from the brief's target. *Held* means a p99 within 200 ms, under 0.01% failed, and 99.9% of the updates acknowledged. Each figure is one run, so a dimension has few points, and the true limit lies somewhere between them.

| Dimension | Highest value that held | What broke beyond it |
| --- | --- | --- |
| Lookups | 2 M a second. At 5 M, p99 was 172 ms, but 0.12% failed. | One read loop in each server, and then the machines' CPU time |
| Names | 160 M, the highest that was tried | Nothing in the servers. The importer's temporary files did not fit its disk. |
| Updates | 40,000 a second with 18 cells, and 70,000 with three | Serials, and at 100,000 the core's CPU time |
| Distance | 300 ms with uniform updates. [Small cells](distant-sites.md) worked at 1 s. | Lookups of names that are changing take the round trip to the core. |
| Servers | 600. With 1,200 the lookups held. | The updates, for lack of processors in the core |
| Cells | 18 for a core of 60 | With 54, first the import, which is fixed, and then the core's packets |

### Lookups

The rates are those that 18 cells would have. All but the first row are from three cells, with the updates sent straight to the core.

| Lookups a second | Read loops in a server | p50, ms | p99, ms | Failed | Withheld | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 5 M, on 600 servers | 1 | 19 | 172 | 0.12% | 3% | 45% |
| 4 M | 1 | 20 / 52 | 234 / over 1% failed | 0 / 1.3% | 10 / 22% | 45 / 35% |
| 6 M | 1 | 92 | Over 1% failed | 7.3% | 19% | 31% |
| 10 M | 1 | 221 | Over 1% failed | 34% | 16% | 28% |
| 10 M, healthy | 1 | 76 | Over 1% failed | 5.7% | 17% | 30% |
| 4 M | 2 | 24 | 225 | 0.003% | 12% | 42% |
| 6 M | 2 | 39 | 328 | 0 | 11% | 30% |
| 10 M, healthy | 2 | 56 | Over 1% failed | 1.4% | 13% | 26% |

The first bottleneck was the benchmark's `threads = 2`, which gives a server one read loop. At 5 M, two thirds of the failures were queries that expired on one machine, which was 22% idle while its loops woke only 49 times a second.
Over half of the lookups that it offloaded were repeated locally. With `threads = 4`, 6 M failed nothing, although that zone had only 4 M names and its hosts were calmer. Beyond that the machines run out: a lookup takes 46 µs in the servers,
and 39 µs in the generator and the tunnel. At 10 M with two domains paused that is 5.2 cores on a machine of 5 (projected). The profile is flat, and system calls are its largest part, at 23%.
The next target needs about twice the machines.

### Names

With 160 M signed names and three cells (commit c141a70e), p99 was 168 ms, or 3.6 times the limit, while the hosts withheld 23%. Nothing failed. A cell's server took 2.2 GB, and one of the core 1.1 to 2.7 GB. The cells filled in 164 s.

- **The first bottleneck was the importer's disk.** A signed replacement takes 363 bytes of temporary files for each name, or 58 GB, and the machine had 24. Compressed blocks took 27 GB, which fitted into its memory and swap.
  For 3 M names they cost 47 in place of 24 CPU-seconds, so they are [an option](../docs/zones.md#import-a-zone).
- The import took 1,169 s, of which signing on the importer's 8 cores took 638. It is linear in the names: 40 M took 229 s without compression.
- While it stored the zone, the core took a few busy servers for failed, and moved their shards. The import finished, and the cause is not traced.

### Updates

| Uniform updates a second | Cells | Acknowledged | Update p50 / p99, ms | Lookup p99, ms | Core idle |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 18 | 99.994% | 172 / 836 | 98 | 33% |
| 70,000 | 3 | 99.902% | 287 / 1,475 | 115 | 26% |
| 100,000 | 3 | 79% | 819 / over 2,000 | 143 | 22% |

At 100,000, the 36 running servers of the core use 1.2 of their 2 threads, for 0.55 ms an update. The one storage loop of each is the likely limit, which no profile has confirmed. No lookup failed.
Serials broke first: at 40,000 none came within 2 s, at 70,000 none came during the step, and after 100,000 the zone needed a full transfer.

### Distance

Three cells were 300 ms from the core, with 160 M names and 20,000 updates a second. No lookup failed, and no lease lapsed.

| Updates | Lookup p99, ms | Pending reads | Updates acknowledged | Update p50 / p99, ms | Withheld |
| --- | --- | --- | --- | --- | --- |
| Uniform, healthy | 74 | 0.4% | 100% | 655 / 885 | 13% |
| Uniform | 45 | 0.4% | 99.992% | 672 / 1,212 | 8% |
| The documented shares | 369 | 5.9% | 99.995% | 672 / 1,180 | 8% |

The updates' times include their own way to the core and back. With the documented shares, over 1% of the lookups ask for a name that is changing, and a current answer to that needs the round trip to the core.

### Servers

1,200 servers ran four to a machine, as a core of 120 and 18 cells of 60, with 4 M names (commit add69761). In two runs p99 was 129 and 121 ms, and at most 2 lookups failed, but only 99.75% and 98.5% of the updates were acknowledged.
Twice the servers on the same machines share half as many datagrams: a lookup took 2.1 packets in place of 0.9, an update 32 in place of 22, and 3.8 threads waited for each core machine's processors in place of 1.2.
A round of writes took 270 ms, and serials almost stopped. That was not measured again after the [sequencer's fixes](serial-stalls.md), nor were the higher rates of updates.

### Cells, and an import that started again

With 54 cells of 10, an import of 4 M names stored 65,000 a second, which is what the links of the core carry. **Every 42 s it started again from the beginning,** and did not say why. With 18 cells it had taken 22 s, and so had passed.
A large import with active cells had never run at full size, and would probably have failed too.

One machine reproduced it with a slow link from one leader to the cell. Writes piled up at that leader, because the import's window grew as long as most shards were fast. After 6 s in the queue a write outlasts its request ID,
and returns to the end of the queue. After 40 s its outcome is unknown, which ends the load.

| Cumulative change, with 12 Mbit/s for 24 shards | Expired writes | Loads that failed |
| --- | --- | --- |
| Before | 698 | All 3 |
| A window of at least two batches for each shard (at 6 Mbit/s) | Over 100 | 2, until the run ended |
| A window of at least one batch | 14 | 1 of 2 |
| The feeds of a leader take its shared window strictly in turn | 13 | 0; also 0 at 6 Mbit/s |

The turn used to pass at every flush, whether or not the window was open, so chance chose the next feed, and one waited for 36 s.
Keeping a waiting write from expiring would also have worked, but would have changed the rule that keeps a late copy from overwriting an update.

With commit 1d317833, the import into 54 cells finished at the first attempt, and stored the zone in 80 s. **The updates then broke:** 26% of 20,000 a second were acknowledged in time, and 51% of 10,000 in the next step, which began before the cluster had recovered.
Lookup p99 was 410 ms, because 11% of the reads were pending. Each leader sends to 270 members, and the core's machines passed 43,000 packets a second in place of 26,000, with 35% of their time in the network. A commit took 550 ms.
Passing invalidations and values on inside a cell would cut those packets by up to five, at the price of a hop. It is not built.
