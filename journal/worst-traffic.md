# The traffic that cells handle worst

`benchmarks/worst-cases.sh` runs a core of five and three cells of five, at 0, 20 and 80 ms, on six cores of a shared machine. Each site has one processor, so
five servers share it, and the flood and the load have one each. The zone has 100,000 signed names, and gets 6,000 lookups and 100 updates a second. The slow cells
and the runs "without distance" share all six cores. A row is one run unless it lists several. **No run had a wrong answer.**

A case *holds* if lookup p99 is under 200 ms, and under 1% of the lookups and updates fail. The control has a p99 of 28 ms, which is that of pending keys, and 188 ms for updates.

## The highest value that held

| Case | Held | Beyond it | What stands in the way |
| --- | --- | --- | --- |
| Uniform popularity | 45,000 lookups/s: p99 26 ms, against 32 ms with Zipf | 90,000: 377 ms, against 311 ms; none failed | It breaks at the same rate as the control, probably for CPU time. A zone this small fits the cache of values, so a large one can cost more. |
| A name that changes during its own flood | 10,000 queries/s at each server: p99 96 ms at that cell. At 250 ms, 20,000 fail 0.3%, and p99 is that round trip. | 30,000: 1.3% failed, and 4.7% at 250 ms. 60,000: 6.9%. | The cell's processor is saturated, and admission refuses the name itself, which has 8% of the lookups. The other cells keep their p99. |
| Delegations that move by updates | 5,000/s: update p99 655 ms | 10,000/s: only 1,700/s are acknowledged within 3 s. | The core has one processor. It applies updates too late instead of refusing them early; not traced further. |
| A million by `--replace` | 18 s, with lookup p99 193 ms in another zone | Not raised | Imports are not paced by latency: the median update takes 540 ms meanwhile. |
| The same by `--diff` | 20,000 in 9.8 s | A million were not run, and would take 8 minutes (calculated). | It reads and updates 512 names at a time. |
| One slow cell | A round trip of 600 ms: update p99 1.3 s | At 800 and 900 ms it is revoked, and updates pause for 3 to 3.5 s each time. | Every update waits for it, and a transaction twice. |
| Two slow cells of three | 600 ms: update p99 1.3 s | 1.6 s: updates stop for the whole attack. | A delay of most cells counts as the leader's, so none is revoked. |
| Flooded witnesses | Half of them, each at 50,000 queries and as much junk a second: p99 51 ms at the third cell | Not broken | The flood has one processor, and sent no more. |
| Witnesses that are cut off | One cell of three | Two: updates stop for the whole attack. | A revocation needs a majority of the old set. |
| A flood that moves every 2 s | 10,000 existing names/s at each server: p99 37 ms | 20,000: p99 705 ms and 0.15% failed. 40,000: 319 ms. | The flooded cell is above its capacity. Updates did not pause. |
| A cut-off that moves every 5 s | Nothing: each move pauses updates for 4 s. | 12% of the updates exceed 3 s. | The lease of 2.5 s |
| A retry storm: 20,000 lookups/s at one cell, and a spike of 3 s | A spike to 60,000: none failed, and p99 was normal 1 s after it. | 80,000: 3 s, and the worst second answered 5,400. 70,000 in a later run: 9 s. | See below. |
| All cells restart | 3,000 lookups/s: 0.65% failed, and 2 s had a p99 above 200 ms. | 60,000/s and a million names: 4% to 5% failed, for 13 s. | The core cannot answer the lookups of all cells. |

**The retry storm misses its goal of 1 s** once the spike exceeds the capacity by much. Five attempts make 80,000 lookups up to 400,000 datagrams a second for one processor, and the last repetition
arrives 1.6 s after the spike. A server cannot tell it from a new query, as [admission-of-lookups.md](admission-of-lookups.md) found. The generator was itself up to 0.3, 0.6 and 1.9 s late in
these three runs, so their times are rough. Nothing was changed.

## What each change gained

The builds took turns. The witnesses, the moving cut-off and `--diff` have one pair of runs each, and the first pair of the sweep has twice the 500,000 names of the others.

| Gap and cause | Change | Before | After |
| --- | --- | --- | --- |
| A moving cut-off raised the return delay of every cell, so **all were suspended for minutes after the attack.** | While over a third of the groups are suspended, one that was cut off returns after 2 s. | At 45,000 lookups/s: p50 434 ms, 16.6% failed | 8.7 ms, 13.1%. Most of those are at the cell that is cut off. |
| Without half of the witnesses, the running cells had no leases for 30 s. | The revoker chooses a new set after 1.1 s. | The median lookup at the third cell took 90 ms, in the core, until the attack ended. | 1 ms. The model's lapse is 0.13 to 0.63 s. |
| Above 4,096 unfinished lookups, those of a popular pending key were shed, because it always needs a further read. | It is exempt while its results arrive. | At 250 ms and 20,000 queries/s: 4.4%, 5.1% and 5.1% failed. | 0.3% in each run |
| Restarted cells overloaded the core, whose pauses then slowed their fills. | A loaded server whose group has no quorum does not pause, except for a source in another cell. | A million names, without distance: 29% and 22% failed, and the fills outlasted the 20 s of load. | 5.4% and 4.0%; healthy after 14.5 and 14.0 s |
| All servers swept a replaced zone at once, at full speed. | The sweep takes the pause of background work. | The worst second's p99: 639, 377 and 360 ms | 319, 242 and 270 ms |
| `--diff` had 64 updates in progress at any distance. | It has enough for 4,000 a second at the shortest measured latency, up to 512. | 20,000 names in 30.4 s | 9.8 s |

A slow group keeps its growing delay even beside a dead cell. It is heard all the time, so that shows no recovery, and each return would pause the updates.
The price of the first change is that a moving attack can pause updates for as long as it lasts. They used to resume once every cell was suspended.

## What failed

- **Unpaced fills gain little at a distance.** With 400,000 names, the cluster was healthy after 17.1 and 13.2 s before, and after 12.6 and 13.8 s afterwards, at 9,000 lookups/s.
  At 22,500 it took 14.6 and 15.3 s. With a million names it took 32 s before, and 34 and 43 s afterwards, and the last run revoked three groups and failed 12% of the updates.
  There the core had sent three times the bytes that the cells had stored, so pages were timing out, and invalidations probably waited behind them. The core's one processor was saturated,
  and the relay that adds the distance shares another with the load. Fewer reads in the core during a fill were not tried.
- **Half of the witnesses could revoke** if their number is even, because half intersects every majority. That helps only with exactly three cells, and was not built.
