# Cells on many machines

**Questions.** One machine cannot answer them, because it carries under 1% of the target's load.

1. Does a core of 60 take 20,000 updates a second behind the gate, and which of cells of 5, 15 and 30 has the best p99? Cells are alike,
   so the smallest cluster that answers this is the whole core and 30 servers in cells, at the target's rate for each server.
2. Does that hold with 18 cells, when each leader sends to 90 members and each update waits for the slowest of 18 cell groups? Only the full size shows that.
3. Does an import get through with 18 active cells? It failed twice on smaller clusters, and its remedy had run only in virtual time.

All runs used `benchmarks/machines/` on virtual machines of 5 cores with an MTU of 1,500, and the registry workload. No answer was wrong in any of them.
The figures at full size here are from commit f60cd00e and earlier, and [a later entry](limits.md) has the final ones. [Neighbors](neighbor-reads.md) and [a slow core](slow-core.md) have the runs that led to it.

## Where the time goes

This is the second paused run of commit f60cd00e, whose p99 was the median of the three. Its p99 was 5.5 times the limit.

| | p50, ms | p99, ms | p99 of the median machine | Of the 90th percentile | Of the slowest |
| --- | --- | --- | --- | --- | --- |
| Limit | 3.7 | 33 | 8 | 38 | 80 |
| Lookups without updates | 15 | 88 | 50 | 88 | 328 |
| Lookups with uniform updates | 17 | 176 | 72 | 143 | Over 1% failed |
| Lookups with the documented updates | 17 | 180 | 88 | 148 | Over 1% failed |

| Machines that are not attacked | Count | Servers computing | Servers in the kernel | Generator | Network and other | Withheld by the host | Idle | Disk busy | Packets/s | MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cells, the fastest 90% by p99 | 145 | 11% | 5% | 8% | 15% | 6% | 56% | 0% | 11,400 | 7.2 |
| Cells, the slowest 10% | 17 | 11% | 7% | 9% | 7% | 38% | 28% | 0% | 7,800 | 5.6 |
| The slowest machine | 1 | 13% | 8% | 10% | 0% | 66% | 9% | 0% | 3,500 | 2.7 |
| Core | 18 | 19% | 9% | 0% | 27% | 8% | 37% | 26% | 24,900 | 16.1 |
| The slowest machine of the core | 1 | 9% | 7% | 0% | 3% | 64% | 16% | 65% | 6,200 | 2.9 |

| Cost | Servers' CPU time | Packets | Bytes |
| --- | --- | --- | --- |
| A lookup in a cell, without updates | 48 µs | 0.77 | 532 |
| The same, with the cell's share of the updates | 64 µs | 0.90 | 568 |
| An update in the core | 1.3 ms | 23 | 14,600 |

These machines were not those of the run below, and some had older processors, so the CPU times do not compare. The hosts also withheld less on average, 9% against 16%.

**Why the last ones were last.** Waiting for others has ended, and slow machines remain.

- One machine of 162 had 141,000 of the 197,000 lookups over 200 ms, and all 12,700 that failed. It sends 0.6% of the load to its own two servers, so it alone nearly decides p99.
  Neighbors had taken its serving away, and it sent a third of the usual packets. Its generator, its own lookups and the feed still needed all that the host gave it, and its median was 623 ms.
  The same machine caused at least 97% of the failures in the three other runs that had more than 0.01%.
- The core did not collapse, although one of its machines lost two thirds of its time. That one sent a quarter of the others' packets. With two domains paused every commit of its groups still needs it.
- The updates that missed 2 s were mostly sent from 1 s before the pause to 3 s after it, while 48 shards elected leaders: 1,400 to 2,600 in each run. Whether the slow machine caused those is not traced.
  On 30 machines without cells, with 70 ms between the domains, such a pause cost at most 8.

**What stands in the way.**

1. Of 0.01% failed and of 200 ms: a machine that cannot answer its own clients. Either the lookup and the feed become cheaper, or a saturated server passes whole queries to others. Neither is built.
2. Of 99.9% of the updates: the first three seconds of a pause.
3. Of twice the limit: the median machine alone has 88 ms, because 4% to 5% of the reads are pending, and go through a relay to the core. Without updates it has 50 ms, and the bare round trip 8 ms. Much of that difference is probably the ticks.
4. Of a quiet fill: it doubled the bytes that the other three domains send, to 17 MB/s. The fill of all cells without load has also slowed from 71 s to about three minutes. The [pacing](cell-fills.md) is the likely cause, and the trust groups another, since each copies from the core.

## Where the time went before neighbors

This is the first paused run of commit 0c7b8b67: 2 M lookups and 20,000 updates a second, with two domains of the core and of every cell paused.
The *limit* is one batched round trip to the first two of four machines of the cell, two of them silent, at the same rate in the same cluster.

| | p50, ms | p99, ms | p99 of the median machine | Of the 90th percentile | Of the slowest |
| --- | --- | --- | --- | --- | --- |
| Limit | 3.6 | 30 | 13 | 44 | 76 |
| Lookups without updates | 16 | 78 | 52 | 111 | 213 |
| Lookups with uniform updates | 21 | 168 | 123 | 270 | Over 1% failed |
| Lookups with the documented updates | 25 | 287 | 119 | 385 | Over 1% failed |

| Machines that are not attacked | Count | Servers computing | Servers in the kernel | Generator | Network and other | Withheld by the host | Idle | Disk busy | Packets/s | MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cells, the fastest 90% by p99 | 145 | 10% | 6% | 8% | 11% | 15% | 50% | 0% | 13,800 | 11.4 |
| Cells, the slowest 10% | 17 | 10% | 7% | 8% | 8% | 24% | 42% | 0% | 13,900 | 11.3 |
| The slowest machine of cell 9 | 1 | 11% | 9% | 7% | 1% | 62% | 10% | 0% | 11,900 | 11.4 |
| Core (two machines sent no sample) | 16 | 23% | 12% | 0% | 28% | 9% | 28% | 32% | 43,800 | 30.4 |

| Cost | Servers' CPU time | Packets | Bytes |
| --- | --- | --- | --- |
| A lookup in a cell, without updates | 40 µs | 0.93 | 874 |
| The same, with the cell's share of the updates | 62 µs | 1.12 | 924 |
| An update in the core | 1.4 ms | 35 | 24,500 |

**Why the last ones were last.** The machines of the cells are half idle, so they mostly wait.

- With two domains paused, a cell group has no spare member, so a slow machine delays a third of its cell's lookups. The three slowest cells each had
  a machine whose host withheld 60% to 62% of its CPU time. The cell confines that: the median cell had a p99 of 111 ms.
  A flooded member still answers its peers, which is the likely reason that the flooded runs are faster.
- Updates carry that delay to every cell, because each entry waits for the slowest of 18 cell groups. A round of writes took 268 ms on average, and the wait for
  admission was negligible. A key is pending for that long, so 5% of the reads went to the core (0.6% with uniform updates), whose machines had 4.7 threads waiting for a core.
- Half the load does not help: at 1 M lookups and 10,000 updates a second, p99 was 229 ms and 0.08% failed.

My guess then was that leases would shorten the time for which a key is pending. They do not: the gate is about a third of a write's round, and a revocation is only for a group that lags by a second.

## The tick

On one idle machine, a cell of 30 misses its target of 15 ms with two domains paused, and the tick of 3.4 ms is the cause. These are three alternating runs of the
[documented command](../docs/performance.md#under-attack).

| `timePerCellDatagram` | p50, ms | p99, ms | Lookups per CPU-second |
| --- | --- | --- | --- |
| 200 µs | 10.2 / 10.0 / 9.7 | 22.5 / 20.0 / 19.5 | 13,300 / 13,600 / 15,200 |
| 80 µs | 5.0 / 4.9 / 4.7 | 13.6 / 12.5 / 11.0 | 11,700 / 11,900 / 12,900 |

The longer tick stays, because the shorter one allows 2.5 times the datagrams, and [showed no better p99](slow-core.md#what-the-run-showed) on machines.

## The size of a cell

One run each, with a core of 60, 30 servers in cells, 8 M names, 111,000 lookups and 20,000 updates a second, and two domains paused (commit 06541125, whose cells read through relays).
The limit was 35 ms.

| Servers in a cell | p50, ms | p99, ms | Failed | Updates acknowledged | Largest server, MB | CPU time withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | 58 | 737 | 0.26% | 99.999% | 258 | 14% |
| 15 | 37 | 1,245 | 0.81% | 91% | 401 | 10% |
| 5 | 61 | 1,212 | 0.48% | 52% | 940 | 17% |

Single runs on such hosts do not rank the latencies. Memory and updates do: each cell receives every update, so a server's share of both falls with the cell's size.
**The documented size is 30.**

## What failed

- **Relays inside a cell.** Three cells of 30 on hosts whose limit was 65 ms failed 15% and 17% of the lookups with relays, and 4% and 7% with [direct reads](cell-reads.md), in alternating runs.
- **Locks sent whole.** With 18 cells of 5, 72% to 90% of 20,000 updates a second were acknowledged under attack. Locked markers, [batches and windows for each group](update-packets.md) followed.
- **An import with 18 active cells, twice.** First the values filled the leaders' links, and delayed Raft. A window for all members together stopped that,
  but slow members then held all of it. Now the window does not count what is only in transit, and values are sent again only after a probe has shown their loss.
  With that, 2 M unsigned names took 13 s at full size, and the cluster was healthy afterwards. The 40 M signed names were imported before the cells started, in 330 s, so that import has not run with active cells.
- **The first fill at full size** copied about 0.4 MB/s. A scan returns keys in the order of their hashes, and the filled table had the same hash function, so every key
  probed the same first buckets. No test had a table large enough to show it. Each filled table now has its own seed.
- **Passing shards away from an overloaded leader,** by the lateness of its ticks, was written but never compared. It moved leaders back and forth during imports, and was dropped.
- **Compaction of the RAM table** was the largest cost of a value in a cell. A prefetch lowered an overwrite from 2.8 to 1.7 µs. Compacting less often gives 1.1 µs for 13% more memory, which was not taken.
