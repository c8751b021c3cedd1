# History and serials of a large, busy zone

**Its sequencer is superseded by [pause-series](pause-series.md).**

## The history streams forward

**Problem.** A reader collected its range newest first, and gave up at 256 MiB: 50 s of a registry at 20,000 updates a second. A new secondary
could never catch up, and a rebuild started again twice and then refused every update.

Reading forward is easy, but finding the start is not. A serial can recur after it has wrapped, and a range must not span a gap. Both must be
known before the first record is sent.

| Option | Verdict |
| --- | --- |
| Search backward without keeping the changes | Built, for histories of format 3. It reads the range twice. At 4 MiB for each round trip of 70 ms, Knot's 5 s allow about 290 MiB (calculated). |
| Bisect by serial, and check while sending | Not built. It can find an earlier use of the serial, and BIND keeps each delta that it has applied. |
| An index of the seals | Not built. It costs a further write in each round. |
| **The head names the latest run of ascending, whole deltas, and the search bisects that** | Built. Among 1,000 segments, the first record follows fewer than 100 reads. |

A running rebuild suspends the trims of its zone, since the default limit was 161 MiB where it needed 271. It no longer falls back to a freeze
throughout. Undo keeps only the later changes that concern its plan. One delta is still held whole, and may have 256 MiB.

| Five processes on a busy machine, three runs each | 2f04df9 | Now |
| --- | --- | --- |
| `zone rebuild` of 300,000 names, with 270 MiB of changes during each copy (alternating runs) | Two restarts in each, until I ended it after 100 s | No restart and no refused update |
| IXFR of 305 MiB of history (three transfers from one cluster) | A full transfer | 2.3 / 2.1 / 2.0 s |
| Growth of that server's resident memory, MiB | 216 / 126 / 0 | 0 / 1 / 3 |

## The sequencer stalled

**Problem.** A core of 60 machines with 120 shards made one serial in 9 s at 20,000 updates a second, and nine at 10,000. My first guess was the pause,
of which one in three had failed. The counters of the sequencer's server showed otherwise: it made 41,000 reads at the higher rate, and 54,000 at the lower.
It read 512 records in each round trip, the shards wrote more, and so each round was longer than the last.

`TestSerialsOfABusyFleet` runs the real sequencer in virtual time. A read takes 70 ms, a write 50 to 150 ms, and 150 to 300 ms at a tenth of the
leaders. A quarter of the updates are transactions. Its computation takes no time there; it used 14% of a core at 20,000 updates a second.

| Sum of the calls' durations in 20 s at 20,000/s, with a quarter of the pauses failing | Before, s | Calls |
| --- | --- | --- |
| Records | 17.0 | 133, in series |
| Pauses, arbiter and resumptions | 2.9 | 6 pauses |
| Counters | 2.0 | 14 |
| Cursor, segments, head and trim | 2.3 | 21 |

The times below run from an acknowledgement until a transfer can have the update. Each cell has three seeds, with
`-fleet-rate 20000 -fleet-strings 1 -fleet-seconds 20`. The old delays grow with the duration of the load. A *stall* adds up to 600 ms to a write.

| Failed pauses | Stalled writes | p99 before, s | p99 after, s | Median after, s | Within 2 s after (before: 0%) |
| --- | --- | --- | --- | --- | --- |
| 0% | 0% | 12.5 / 12.5 / 12.5 | 2.4 / 2.5 / 2.2 | 1.6 / 1.5 / 1.5 | 95% / 97% / 98% |
| 7% | 0% | 32.1 / 12.5 / 13.3 | 2.5 / 2.5 / 2.4 | 1.5 / 1.7 / 1.5 | 89% / 88% / 94% |
| 25% | 0% | 13.3 / 42.6 / 13.3 | 4.0 / 2.5 / 2.8 | 1.8 / 1.6 / 1.6 | 72% / 89% / 77% |
| 7% | 10% | 34.6 / 12.7 / 37.5 | 3.7 / 3.0 / 3.7 | 2.4 / 2.2 / 2.4 | 16% / 27% / 17% |

**The target, 99% within 2 s, is missed.** The machines had 1 failed pause among 15, and their updates a p99 of 737 ms, so the last row is the closest.

Real processes could not reach the old limit on 4 cores, and show only a small gain below it. Five servers with 120 shards, 70 ms apart, took 1,500 new
delegations a second in a signed zone for 15 s. These times run from the sending of an update to its seal, in alternating runs. The change has not run on many machines.

| | 2f04df9 | Now |
| --- | --- | --- |
| Median, s | 1.90 / 1.72 / 1.89 | 1.71 / 1.48 / 1.76 |
| p99, s | 2.86 / 3.09 / 2.76 | 3.08 / 2.28 / 2.65 |
| p99 of the update itself, ms | 982 / 876 / 1,010 | 1,066 / 826 / 967 |

In the first 15 s after the import, at 100 updates a second, one pause failed in every run of both builds, and the p99 was 3.0 to 3.9 s. That is not traced.

### Each change

| Change | Load | Before | After |
| --- | --- | --- | --- |
| Up to 4,096 reads in flight, and a first batch that follows the last pass | 20,000/s, 25% failures, one run | median 26.4 s | 2.1 s |
| The interval doubles only from the third failure in a row; measured together with the previous change | 1,000/s, 25% failures | p99 7.4 / 7.4 / 7.4 s | 3.4 / 3.5 / 3.4 |
| A failed pause is repeated at once, and not in the next round | 1,000/s, 7% failures | p99 2.7 / 2.7 / 2.5 s | 2.1 / 2.1 / 2.1 |
| No round waits for a trim | 2,000/s, 10% stalls | p99 5.2 / 4.4 / 6.0 s | 4.8 / 4.3 / 4.1 |
| A round waits for its serial for as long as the last resumption took | the same | p99 4.8 / 4.3 / 4.1 s | 3.5 / 3.5 / 5.0 |

The last change is within the noise of three seeds. I kept it because a serial that a round gives up on must pass through the journal, which costs two rounds.

### What failed

**Pauses back to back, independent of the rounds.** The reader took whichever had ended, and made passes until the last round was stored. At 1,000/s with
7% failures its p99 was 1.8 / 2.0 / 2.1 s instead of 2.1, and with 25% it was 2.3 / 2.2 / 2.9 instead of 2.7 / 3.2 / 3.2. But it made about a quarter more
serials and pauses, each of which delays updates. And where the writes are the slowest stage, the stages lose their alignment: `TestRoundTripsFromACommitToItsSerial`
rose from under 1.9 s to 2.25 s. A second read of the counters did not repair that.

### What stands in the way

An update waits for the next pause, for the slowest resumption, for the slowest transaction before that instant, for three reads and for two writes.
Two of those are maxima over the whole fleet. The sequencer also reads, decodes and writes every change, which ends near 140,000 updates a second on one core (projected from the 14%).

This design would remove the second limit and shorten the first. **It is not built.**

1. The reply to a resumption carries the journal's position at the cut, the zones that changed since the last one with their digests, and the sum of
   the transaction IDs of its commits and changes. Sums that cancel over all shards show whole transactions without reading an event.
1. The sequencer stores one vector of positions for each serial, and raises the serial. That takes one write instead of three reads and two writes, whatever the rate.
1. The journals are the history. A transfer reads the range of each shard between two vectors, and each shard trims its own.

Three problems are open. Under load some transaction always straddles a cut, so a leader must report its open locks, and a later change must be
assigned to the earlier serial. A small zone's transfer would read the events of every zone, unless the journals are divided by zone. And a pause still needs
every leader. A leader that deferred a voluntary transfer until its resumption would remove the likely cause of failures: those machines made 11 transfers in 9 s.
