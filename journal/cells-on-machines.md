# Cells on many machines

**Questions.** One machine cannot answer them, because it carries under 1% of the target's load.

1. Does a core of 60 take 20,000 updates a second behind the gate, and which of cells of 5, 15 and 30 has the best p99? Cells are alike,
   so the smallest cluster that answers this is the whole core and 30 servers in cells, at the target's rate for each server.
2. Does that hold with 18 cells, when each leader sends to 90 members and each update waits for the slowest of 18 cell groups? Only the full size shows that.
3. Does an import get through with 18 active cells? It failed twice on smaller clusters, and its remedy had run only in virtual time.

All runs used `benchmarks/machines/` on virtual machines of 5 cores with an MTU of 1,500, and the registry workload. No answer was wrong in any of them.
[Performance](../docs/performance.md#600-servers) has the figures at full size, which are from commit 0c7b8b67.

## Where the time goes

This is the first paused run at full size: 2 M lookups and 20,000 updates a second, with two domains of the core and of every cell paused.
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

**What stands in the way** of 200 ms with two domains paused is therefore the time for which a key is pending, and the lack of a spare member for a slow one. Without updates,
p99 is 2.6 times the limit, and nothing fails. A lease that takes a slow cell group out of the gate would shorten the first, but that is not measured.
The sequencer published two serials in 9 s of this run.

## The tick

On one idle machine, a cell of 30 misses its target of 15 ms with two domains paused, and the tick of 3.4 ms is the cause. These are three alternating runs of the
[documented command](../docs/performance.md#under-attack).

| `timePerCellDatagram` | p50, ms | p99, ms | Lookups per CPU-second |
| --- | --- | --- | --- |
| 200 µs | 10.2 / 10.0 / 9.7 | 22.5 / 20.0 / 19.5 | 13,300 / 13,600 / 15,200 |
| 80 µs | 5.0 / 4.9 / 4.7 | 13.6 / 12.5 / 11.0 | 11,700 / 11,900 / 12,900 |

The longer tick stays, because the shorter one allows 2.5 times the datagrams, and has not run on machines where each packet passes a tunnel.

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
