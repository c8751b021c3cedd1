# A whole core and one cell on machines

**Questions.** One machine cannot carry a core of 60 at 20,000 updates a second. Cells are alike, so the whole core and one cell of 30 are the smallest cluster that answers these.

1. Do the [fixes for a pause](updates-in-a-pause.md) bring the acknowledged updates to 99.9% on machines?
2. What do the [polls](cell-ticks.md) and the [offloading](offloaded-lookups.md) gain in a cell at the target's rate for each server, and what do they cost?
3. How soon do serials follow, with 70 ms between the core's sites and two domains paused?
4. Do the [parallel import](whole-zone.md) and the [faster fill](cell-fills.md) hold with an active cell?

**Method.** 45 virtual machines of 5 cores with an MTU of 1,500 ran two servers each, with 4 M signed names, 111,000 lookups and 20,000 updates a second. Commits 16420adb ("before") and 82d757da ("after") ran on the
same machines, in turns. The updates went straight to the core, since one cell would otherwise forward those of 18. No answer was wrong. **This is not the full size:** no update waits for 18 cells, the cell has no neighbor,
and the generators of its nine machines send all updates. The limit's p99 was 17 ms in one run, at the start, when the hosts withheld 6%.

## Two domains paused

The runs are in their order. The last four have uniform updates, and 70 ms between the domains of the core.

| Build | p50, ms | p99, ms | Worst second | Failed | Updates acknowledged | Serial within 2 s | Withheld: all / slowest cell machine | µs for a lookup |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| After | 15 | 53 | 74 | 0 | 100% | 98.5% | 13% / 21% | 69 |
| Before | 15 | 47 | 94 | 0 | 100% | 100% | 12% / 15% | 59 |
| Before | 19 | 135 | 217 | 0 | 100% | 88% | 17% / 40% | 64 |
| After | 51 | 369 | 459 | 0.11% | 99.896% | 63% | 19% / 62% | 70 |
| After | 34 | 213 | 295 | 0 | 100% | 84% | 18% / 63% | 67 |
| Before | 35 | 234 | 401 | 0 | 100% | 100% | 15% / 59% | 61 |
| Before, no updates | 22 | 86 | 127 | 0 | | | 10% / 51% | 45 |
| After, no updates | 18 | 94 | 131 | 0 | | | 10% / 50% | 50 |
| After | 19 | 115 | 160 | 0 | 100% | 97% | 15% / 48% | 67 |
| After, 70 ms | 13 | 88 | 156 | 0 | 99.986% | 69% | 13% / 44% | 61 |
| After, 70 ms | 18 | 111 | 201 | 0 | 99.990% | 34% | 14% / 50% | 63 |
| Before, 70 ms | 22 | 109 | 197 | 0 | 99.946% | 44% | 15% / 49% | 62 |
| After, 70 ms | 29 | 139 | 188 | 0 | 99.993% | 44% | 18% / 51% | 68 |

One flooded run had a p99 of 90 ms. While two domains of the cell restarted empty, p99 was 115 ms, and the cluster was healthy again after 15 s. Neither failed a lookup or an update.

## Where the time goes

This is the run with a p99 of 115 ms, which is 6.6 times the limit. Half of the cell's machines had a p99 within 86 ms, and the last had 180.

| Machines that are not attacked | Count | Servers computing | Servers in the kernel | Generator | Network and other | Withheld | Idle | Disk busy | Packets/s | MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The cell, without its slowest machine | 8 | 11% | 6% | 8% | 15% | 11% | 48% | 0% | 14,100 | 7.7 |
| That machine | 1 | 8% | 6% | 9% | 11% | 48% | 18% | 0% | 10,000 | 6.6 |
| Core | 18 | 13% | 8% | 0% | 16% | 15% | 47% | 25% | 10,900 | 4.7 |
| Its least idle machine | 1 | 13% | 8% | 0% | 5% | 60% | 14% | 63% | 8,500 | 3.3 |

An update took 0.92 ms of the core's CPU time, 10 packets and 4,300 bytes. 3.6% of the reads were pending, and waited 25 ms for the core.

**Why the last ones were last.** The machines are half idle, and p99 follows the share that the host withholds from the slowest one: about 50 ms up to a fifth, 85 to 140 ms at two fifths to a half,
and over 200 ms at three fifths. With two domains paused and no neighbor, a third of all lookups need a fragment from that machine.

## Answers

1. **Not shown.** Both builds acknowledge nearly every update with one cell, so this cluster does not reproduce the misses of the full size. At 70 ms the misses fell from 0.054% to about 0.01%, against one run before.
2. **No gain in p99, for about a tenth more CPU time.** Without updates, p50 fell from 22 to 18 ms in one pair of runs. Offloading relieves a server of its own lookups, but not of serving its fragments,
   so it can only show beside neighbors. Both changes stay until a run with neighbors has judged them.
3. **Missed:** 34% to 69% within 2 s. Without distance the new build was worse, with 63% to 98.5% against 88% to 100%. I suspected the shorter timeout of the [takeover](sequencer-takeover.md), [wrongly](serial-stalls.md).
4. **The import was not faster:** 31 s against 25 s. The importer had 5 cores, and its signing took 14 s and 12 s of that. The new build ran second, while the other cluster compacted.
