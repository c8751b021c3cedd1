# Pauses in a series, and a history in the shards

**Problem.** A core of 60 machines with 18 cells made two serials in 9 s at 20,000 updates a second. Each round made one pause, which any of 11 leadership
transfers failed, and then read half a record for each update from a quorum. [serials-at-scale](serials-at-scale.md) has the state before.

**The limit.** With writes of 215 ms (70 ms between sites), an update waits half an interval for the instant (0.1 s), one write for the resumption and about
one more for the releases before it (0.5 s), half a round (0.25 s) and the round's two writes (0.5 s). That is a mean of 1.35 s. Five processes measured 1.46 s.

## Can the pause go?

| Option | Verdict |
| --- | --- |
| Epochs that travel with writes and reads | Not built. Two clients that talk to each other carry no epoch, so the order of acknowledged updates would be lost. |
| Each write asks one server for its epoch | Not built. It is the pause without an end, so a quiet cluster would pay for it too. |
| Hold only the acknowledgement until the arbiter answers | Wrong. Another transaction can read the commit, release its locks and precede the instant without it. |
| Hold nothing, and fail the pause if an entry commits before its answer | Not built. A commit and a query take the same round trip, so some leader always loses. |
| **Hold the commit, and ask while the entry is replicated** | Built. The leader delays the acknowledgements of its followers. |

A pause now adds little to a write, so pauses can run five times a second beside the rounds, which was rejected before for its cost. A failed one loses 0.2 s.
A leader keeps eight of them, and defers a voluntary transfer until they are resumed. A resignation is not deferred, since it ends a delay of updates.
The timeout counts from the first follower's acknowledgement, so a slow leader fails no pause. An arbiter that answers later than a typical write is replaced.

## Who carries the changes

| Option | Verdict |
| --- | --- |
| **Leaders return their new records with the resumption** | Built. A steady round has no read: a trace of real processes shows two writes in sequence, 0.5 s. |
| The journals are the history, and a serial is a vector of positions | Not built. Each secondary would repeat the sequencer's quorum reads, and a small zone would pin the journal of a large one. |
| Leaders pack blocks of records by position | Not built. Blocks straddle serials and busy periods, so their deletion needs state in every shard. |
| Sums of transaction IDs in place of events | Not built. They show that a set is whole, but not to which serial a late release belongs. The release would have to carry the epoch of its commit. |
| **Leaders send an abstract of each change, and copy the values into a part on request** | Built, above 4 MiB a second. The cursor, the cuts and the seals keep their meaning. |

An abstract has about 20 bytes, or 36 in a transaction. **So the sequencer's work still grows with the updates,** but no longer with their size, and its packets hardly do.

`TestSerialsOfABusyFleet`, with `-fleet-rate 20000 -fleet-strings 1 -fleet-seconds 20` and three seeds. Its first second, in which the series starts, sets the p99.

| Failed pauses, stalled writes | Variant | Median, s | p99, s | Within 2 s |
| --- | --- | --- | --- | --- |
| 0%, 0% | Before | 1.6 / 1.5 / 1.5 | 2.4 / 2.5 / 2.2 | 95% / 97% / 98% |
| | Segments | 1.5 / 1.3 / 1.3 | 2.2 / 2.0 / 1.9 | 98% / 99% / 99.5% |
| | Parts | 1.3 / 1.3 / 1.3 | 2.2 / 2.0 / 2.0 | 98% / 99% / 99% |
| 7%, 10% | Before | 2.4 / 2.2 / 2.4 | 3.7 / 3.0 / 3.7 | 16% / 27% / 17% |
| | Segments | 1.8 / 1.7 / 1.7 | 2.6 / 2.6 / 2.4 | 72% / 76% / 84% |
| | Parts | 2.1 / 2.0 / 1.9 | 3.2 / 2.6 / 2.5 | 41% / 54% / 60% |

Parts cost latency where writes stall, because a round waits for every shard. That is why slower zones keep their segments. The model has no limit on a machine's
packets, which is what parts save. A head that waited for its parts had a median of 1.38 s in place of 1.28 s, so it is written beside them, and readers wait instead.

| The sequencer's CPU time in that model, one run each | µs per update |
| --- | --- |
| First version, which sorted and copied all held events at each poll | 13 |
| A counting sort by shard, and no copy if nothing is published | 5.6 |
| With parts | 3.8 |

If a sequencer crashes before its cursor is stored, the parts of that round stay until the zone is replaced. A superseded one deletes its own.

## What failed

**The first version got 0% within 2 s on 300 machines,** where the host withheld half of the sequencer's CPU time. The series ended six pauses after the last reading.
One slow round therefore stopped the leaders' records, the next read them from a quorum, and was slower still. A failed round also discarded what had arrived.
The series now outlasts both, and a gap of 256 records or more is fetched from each leader in one write.

**A full transfer read the unpublished records twice,** 2 s of them each time, and gave up at 32 MiB. It now fixes the ends of the journals, and waits until the history has all but 2,048 of those records.

**`TestReplacementsDoNotFillTheDisks` failed in 2 of 12 runs.** My first guess was that parts which followed their head were never refused. That was a fault, and they now have the
classes of a segment, but the test failed again, before any part was written. A trim reset the weight of a journal, although it had to keep the running round. If
the disks then refused every update, that round's records stayed for good. `TestJournalIsTrimmedAfterItsLastLargeRound` reproduces it.

It still failed in 1 of 40 runs. A stuck cluster had 1.8 MiB of history, and too little room beside three recycled log files for any compaction. Writing one segment at a time
did not help (1 of 30). A round above 1 MiB is now dropped under pressure. The next 35 runs passed, which does not prove a cure at that rate. The rate before these changes was not measured.

**Overload.** Ten processes with two domains paused cannot take 20,000 registry updates a second. Their queues made each write take seconds, and a serial took 9 to 13 s with either variant.
The sequencer's writes have no priority at a leader.

## On machines

A core of 60 servers on 30 machines, without cells, took registry updates for 5 M names. The shares are those of `stripedns_sequencer_update_delay_seconds`.

| Load | Within 2 s |
| --- | --- |
| One site, 20,000 / 60,000 / 100,000 updates a second, one run each | 100% / 100% / 17% |
| 70 ms between all domains, 20,000 a second, two domains paused during the run, three runs | 56% / 39% / 63% |

**The target, 99% in the second row, is missed.** Those runs last about 12 s and include the elections at the pause, during which no serial rises.

## What stands in the way

Three steps are maxima over all shards: the pause, the resumption with the releases, and the parts. One starved machine is in every one of them.
A release that the sequencer need not wait for would remove the second longest. It would take the journaling of a change at its lock.
