# Serials after a failure, and transfers at a distance

**Problem.** With 70 ms between sites and two domains paused, 39% to 63% of 20,000 updates a second had their serial within 2 s ([pause-series](pause-series.md)).
My first guess was the sequencer's work for each update. A trace of its calls showed that computing took a few percent of a round at 6,000 updates a second,
and that a steady round met the target. The late updates were those around the pause, which also stops the sequencer's server.

## Where the time went

All processes shared 4 cores, with 70 ms between the domains. Each column is one traced run, and its times are seconds after the pause.

| Step | Before: 15 servers, 1,500/s | Now: 10 servers, 4,000/s |
| --- | --- | --- |
| The shards have leaders again | 1.0 | 1.0 |
| A successor starts | 2.1 | 1.0 |
| It has repeated the last round | 3.8 | 2.0 |
| It has read the backlog | 5.0 | 2.1 |
| The backlog has its serial | 5.8 | 2.7 |
| Longest delay of an update | 6.1 | 3.4 |

**The limit** is the election plus the steady delay of 1.3 s, or 2.3 s. The updates around a pause therefore cannot all meet the target.

| Change | Its own gain |
| --- | --- |
| The sequencer moves once no member of a quorum has heard its server for 0.75 s | The successor starts after 1.0 s in place of 2.1 to 2.4 s. |
| The successor starts the pauses first, and reads the backlog while it repeats the last round | 19 to 22 round trips in place of 21 to 32, in `TestRoundTripsOfATakeover` |
| A repeated round writes its parts once | One write to every shard less, 0.6 s in the trace |
| The shards write the history of a backlog | The sequencer writes under 20 bytes for each change, in place of its values. Its effect on the delay was not measured. |

**What failed.** At first only the new leader of the metadata group took over early. That gained nothing: the successor still started after 2.4 s.

## A backlog that fed itself

Fifteen servers on 3 cores for each domain could not take 20,000 updates a second: they acknowledged 65% and 79% in time in two runs. Commit 16420adb then made one serial in 30 s
in each of three runs. With only the first three changes, one of three runs still did so, and the trace showed why. A zone was delegated only after two rounds, and a round above 64 MiB never was. Every value of such a
round passed through the sequencer twice, which took 11 and then 19 s, and the round raised no serial. Now a zone's first round of 4 MiB delegates it, a round in chunks
plans its parts across them, and a repeated round of a busy zone raises the serial.

## A new Knot secondary

Without distance, an IXFR of 177,000 registry updates took us 2.2 s, and Knot 3.2.6 then took 2.2 s to apply it (one run). Knot does the two in sequence, so it cannot exceed 80,000 a second.
The changes below showed no gain there: 110,000 updates took 1.4 s and 1.6 s, on a busier machine.
At 70 ms we were the limit: **the first record came after 2 to 3 s,** and Knot gives up after 5 s. The search read the segments 1, 2, 1, 2, 1 and 16 at a time, with two round trips each.

| Change | Gain |
| --- | --- |
| The search reads as many segments as the serials suggest, and keeps 4 MiB of them | 4 / 5 / 8 / 8 reads before the first record of 1 / 4 / 12 / 36 deltas, in place of 5 / 10 / 13 / 12 |
| The apex, the cursor and the head are read once | Three reads less |
| Up to four deltas are fetched and decoded at once | Under half a round trip for each delta in parts, in place of one |
| A delta of 8 MiB or more stays encoded, beside a count for each record | It is decoded three times, and never whole. The memory was not measured. |

## Results

`benchmarks/serials.sh` with `ATTACK=pause KNOT=1 NODES=10 NAMES=300000 UPDATE_RATE=5000 ROUND_TRIP=70ms`, uniform updates and 20 measured seconds. All processes shared 4 cores
of a busy machine. The runs alternate, and the later ones were short of CPU time.

| Figure | Commit 16420adb | Now |
| --- | --- | --- |
| Within 2 s, from 12 s after the pause | 99.8% / 100% / 70% | 100% / 93% / 78% |
| Within 2 s, with the pause | 80% / 86% / 55% | 88% / 81% / 69% |
| Mean delay with the pause, s | 2.28 / 1.85 / 2.67 | 1.54 / 1.87 / 2.00 |
| Median time until an IXFR has delivered an update, s | 5.4 / 4.8 / 7.6 | 2.1 / 2.8 / 3.4 |
| Knot's full transfers | 1 / 1 / 1 | 1 / 1 / 1 |
| Serials by which Knot lags at the end | 11 / 8 / 30 | 5 / 6 / 10 |

## At 20,000 updates a second

**Both targets are missed.** Commit 0942ffab ran twice on 32 cores, with `NODES=15 UPDATE_RATE=20000`, `--cores-per-domain 5`, 30 measured seconds and the other settings above.
In the second run, the guest waited 310 CPU-seconds for its host, against 1 in the first.

| Figure | Two runs |
| --- | --- |
| Updates acknowledged within 2 s | 85% / 69% |
| Median time until the acknowledgement, ms | 573 / 1,114 |
| Serial within 2 s, from 12 s after the pause | 1.7% / 0.01% |
| Serials in those 30 s, and mean delay | 22, 3.6 s / 8, 17.5 s |
| Median time until an IXFR has delivered an update, s | 7.7 / 22 |
| Transfers that the new Knot completed in 30 s | 0 / 0 |

The cluster is overloaded: it does not acknowledge the offered rate, and a round of the sequencer takes 1.4 s even in the first run.
In the second run, Knot's refresh failed, with its next attempt over 5 minutes later. The cause of that failure has not been traced.

## Not built

| Option | Reason |
| --- | --- |
| A serial is a vector, and each reader assigns late releases to it | The sequencer's work would be constant. But a transfer must still wait for the releases and for their copy, so only the SOA record would come sooner. |
| Leaders report ranges of their local updates | A change of another zone or of a transaction ends a range, and the cursor lists held events by record. The work would still grow with the transactions. |
| A release carries the index of its commit, and leaders count by vector | This is the way to constant work. It changes the transactions, the cuts and every reader of them. |
| The cursor holds two rounds, so that rounds overlap | It saves 0.12 s on average (calculated), for twice as many parts. |

So the sequencer still handles an abstract of each change, and each serial still waits for the slowest leader three times.
