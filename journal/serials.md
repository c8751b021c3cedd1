# A serial that names one content

**Its cut by timestamps is superseded by [serial-order](serial-order.md).**

**Problem.** The serial was a clock, so a secondary copied the whole zone at every refresh, a restore lowered the serial, and an SOA
prerequisite detected nothing. A real serial needs a consistent cut through up to 1,200 independent logs, several times a second, for any
of 100,000 zones, without a counter that every update touches.

## Options

| Option | Verdict |
| --- | --- |
| An interval counter per shard and zone, which a sequencer raises (the first design) | Not built. Each serial costs a log entry in every shard: 1,200 for a zone that had one update. Keeping real-time order needs a second entry per shard and a retry path in every write. |
| The difference of two pinned snapshots | Not built. Pins do not survive a restart, and a scan costs the size of the zone. |
| The front end logs what it has written | Not built. A crash between the two writes loses the change. |
| **One journal per shard for all zones; the reader computes the cut** | Built. The shards do not coordinate. The sequencer only reads, apart from a cursor, one head per changed zone, and the serial itself. |

The cut has two rules that need no clock: whole transactions, and no gap in the changes of a key. A transaction is whole when each lock has
its release, and the pass that saw its locks began after one of its changes was read. A prefix of each journal does not work as a cut,
because under load some transaction always straddles it, so the cursor also lists the events that are held back.

The order of updates of different names first used the leaders' clocks; [serial-order](serial-order.md) replaced that. `zone export`
promises one instant, so it keeps its barrier.

## Where the serial lives

A separate head would have needed a second read in every SOA answer, a second copy of the SOA's signatures, and other rules for a secondary.
The serial stays in the apex stripe instead. The sequencer raises it with an ordinary write, and that journaled write is what seals a delta,
so an operator's SOA update and a primary's delta seal it in the same way. This had three costs that I did not all foresee:

- Each serial raised the apex's version, so a conditional write at the apex would have failed after any update elsewhere. The stripe now
  remembers the version of its last change of content.
- The catalog's copy of the SOA record cannot follow five serials a second. One negative answer per worker, zone and second reads the apex.
- `shard recover` from an older disk loses the recently written values, and the apex had become one of them. An existing test found this.
  The sequencer keeps a copy that changes only with the apex's content, and `shard accept-loss` restores it.

## What failed

- **A counter can be visible before its record,** although one log entry stores both: a quorum read writes back only the key that it reads.
  The sequencer took the record for lost and discarded every history. The simulator found it at seed 2571, after 1,500 seeds had passed,
  and the packet-loss fault test found it too. The reader now waits, and then has an empty write acknowledged, before it believes a gap.
- **That restart then exposed a second fault.** A new generation starts at arbitrary positions, so its first content can hold half a
  transaction, and a transfer sent it. A transfer now waits for the generation's first serial. The [independent check](independent-check.md)
  found that this serial could still divide a transaction that locked before the start, so the sequencer now waits until those have finished.
- **Sending the previous serial when the new one is late** looked harmless, but a transfer then lacked an acknowledged update. It fails now.
- **The history was stored with the resend delay of an import,** ten times that of other writes. Each failed leader that the sequencer met
  therefore stopped every serial for 3 s. Single values and deletions now have the ordinary delay.
- **A serial is as slow as the slowest transaction.** It waits for each earlier one that still has a lock, and a full transfer pays that twice.
  With syncs of 20 ms, signed updates that overloaded 2 cores kept their locks for seconds. A transfer then waited 5 to 9 s for its
  serial, and took 0.7 s for the rest. Only an undecided transaction could be skipped safely, which needs a read of its status. Not built.
- Appending to the previous journal record across log entries would divide the number of keys by ten. It was not tried, because each
  entry would then carry the whole record.

## Cost

30 servers and 60 shards on 7 shared cores, 1,000 updates/s for 20 s, one run. The comparison is a build whose shards record nothing, and
whose sequencer still polls.

| Per 1,000 updates, all servers | Without records | With the journal |
| --- | --- | --- |
| Peer datagrams | 9,527 | 9,897 |
| Applied log entries | 5,000 | 5,148 |
| Syncs | 3,327 | 3,057 |

The poll of the counters sends 590 datagrams a second there, idle or not. Its interval grows with the number of shards, so that it reads at
most 2,500 counters a second. A fleet of 1,200 shards was not measured.

In a profile at saturation on 5 servers, the journal's own code took 1.3% of the CPU time. The rest of its cost is that every member stores,
reduces and later deletes one more key per update.

## Two targets that the first design missed

**The update rate is 0.77 / 0.75 / 0.77 of that without the journal; the target was 0.85** (2 M names, 8 cores of an idle machine). A first
run on 3 busy cores gave 0.88, and I trusted it for too long: there, wake-ups hid the cost per key. The next step is to let the changes of
consecutive log entries share a record, or to delete records before they are reduced.

**An update reaches a Knot secondary in 2.1 s, and in 1.5 s from a Knot primary** (2 M names). At 100,000 names the order was the reverse,
0.26 s against 1.09 s, since Knot delays its NOTIFY by a second. The secondary's log shows an IXFR of 0.00 s, followed by seconds in which it
applies the delta. With 500,000 names that step took 0.7 to 1.0 s after an AXFR from the cluster, and 0.2 to 0.3 s after loading a sorted
file. The likely cause is that Knot walks the whole zone, whose nodes lie in memory in the order of arrival. A sorted AXFR would fix it, but
needs the whole zone at the front end before the first record is sent.

### Sorted runs

The guess about Knot was right. It loaded one zone of 1 M names from files in different orders, and then took six updates. The figures
are its CPU time, one run each on a busy machine.

| Order of the file | Load, s | One update, ms |
| --- | --- | --- |
| Random | 8.9 | 745 |
| 128 sorted runs | 5.4 | 391 |
| 32 sorted runs | 4.5 | 355 |
| 8 sorted runs | 3.7 | 216 |
| Sorted | 2.5 | 120 |

A complete sort was not built: at 40 M names the first record would follow 17 s of scanning, and Knot gives up after 5 s. The transfer
sorts runs of up to 32 MiB instead, which needs no file and keeps streaming. At 2 M names an update then reached a Knot secondary in
501 / 632 / 506 ms, against 1,527 / 1,502 / 1,484 from a Knot primary. The gain shrinks as the zone grows, since the runs get more numerous.
Sorting costs the front end time: an AXFR of 1 M names to a client that only counts took 2.8 / 2.8 / 3.1 s instead of 2.1 / 2.1 / 2.0 on 3 cores.

### Fewer keys and fewer bytes per update

The profile with and without the journal had no single cause: the table, the reduction and Pebble each took 2 to 3% more.

The first change kept the newest events in the counter, and wrote a record only at 512 bytes. That divides the keys by about four.
**It gained nothing by itself** (0.84 and 0.75 of the rate without a journal, against 0.79 and 0.79, on 3 busy cores), because each log
entry now repeated the counter's events, and bytes cost as much as keys. The second change stores a new value as its difference from the
old one, so that more events fit. Updates/s with 500,000 names on 8 cores, with the second change in every row but the first:

| Variant | Three runs | Relative |
| --- | --- | --- |
| No journal (mean of the runs before and after) | 25,700 / 27,600 / 31,200 | |
| A record for each event | 21,400 / 22,200 / 25,600 | 0.83 / 0.81 / 0.82 |
| A record at 256 bytes | 21,100 / 23,000 / 26,700 | 0.82 / 0.83 / 0.85 |
| **A record at 512 bytes** | 22,300 / 25,200 / 26,700 | 0.87 / 0.91 / 0.85 |
| The same with a tenth of the pauses | 21,600 / 25,900 / 23,500 | 0.84 / 0.94 / 0.75 |

The last row shows the noise, and that the pauses cost no measurable throughput. Rewriting an open record in place would have been simpler
than keeping it in the counter, but a leader must fetch a value that has been reduced, which would add a round trip to updates at low rates.

## A backlog in bounded memory

**Problem.** After an outage, one round held every event, its copy in a batch, and that batch's copy in a segment.

| Option | Verdict |
| --- | --- |
| A lower limit, beyond which the histories are discarded | Not built. A short outage would cost every secondary a full transfer. |
| Several rounds without a seal | Not built. The head would have to defer the seals of SOA updates, and a secondary zone has no later event that closes them. |
| Keep the events without their values | Not enough: at 128 bytes, an event is about as large as its values. |
| **One round that is read twice** | Built. The cursor, the head and their readers keep their meaning. |

The first reading keeps only the events of incomplete transactions, and the last other event of each shard and zone. Instants ascend within a journal,
so that event decides for all before it. The second reading appends chunks of 16 MiB to segments, and the head is written once at the end.
The cursor stores the size of a chunk, because competing sequencers must produce the same segments.

| Backlog of 214 MiB, in the in-memory store | Largest live heap of the sequencer, MiB |
| --- | --- |
| Without a limit | 666 |
| With the limit of 64 MiB | 127 |

Three things still grow: one summary for each changed zone in each shard, one for each event of an incomplete transaction, and 16 bytes for each record.
While a summary is held, every zone waits. A zone whose changes exceed the limit in every reading would get no serial until its history is discarded.
That takes several times 20,000 updates a second, by calculation.

## Fewer round trips in a round

A trace of the sequencer's calls at 100 ms showed 11 round trips to read a signed zone: 5 for the pause, and twice 2 for the counters and 1 for the records.
The writes took 7. An update waits for up to one whole round before its pause, so the length of a round counts twice.

`TestRoundTripsFromACommitToItsSerial` models those durations in virtual time:

| Variant | Longest time from a commit to its seal, s |
| --- | --- |
| **All three changes** | 1.85 |
| Without starting the next pause after the first pass | 2.15 |
| Without reusing the head and the apex that the last round has written | 2.15 |
| Without the second pass before the first read of records, in a zone with transactions | 1.95 |

On real processes the first and the third change gave a median of 1.75 s, against 1.80 s, in one run each. The writes had become the bottleneck, and each
reading waited for them. With the second change the median is 1.44 to 1.53 s; performance (`docs/performance.md` at commit 7c2b969d) has all runs.
Half again as many pauses left the median and the p99 of updates within 4%.

| Not built | Reason |
| --- | --- |
| Raise the serial directly after the pause | An SOA query would show it 5 round trips earlier, but no secondary would get it sooner. |
| Three stages in lockstep | On slow disks the reads take no time, and the further stage would add a whole round. |
| An arbiter on the sequencer's own server | It would save 1.5 round trips, and needs a rule for a partly connected server. |
| Read the counters without a write-back | It would save 2, but a journal could then appear to shrink. |

The time until the transfer has hardly improved. An IXFR reads the apex twice, polls the cursor and the head, reads both again, and then the segments.

**A race found by reading.** The leader replaced the SOA record's signatures whichever they were, but the delta removed those that the sequencer had read.
A renewal between the two would have left secondaries with a signature of the old serial. The signatures are now part of the condition.
