# Reads in a cell

**The problem.** A cell answers only keys that are not pending. With the benchmark's popular updates about a tenth of the lookups meet a pending key,
and the core may be 300 ms away or down.

## Two halves of one Reader

The hedge delay, the health of the five domains, the congestion window and the relay policy are each one value in a `Reader`. A core at 100 ms would raise the
cell's hedge delay fiftyfold, and a failed domain of the cell says nothing about the core's domain of the same number. A Reader in a cell therefore holds a second Reader for the
cell's groups. A flag on every route was the alternative, and would have touched each of those estimators.

The halves share the sequence and each shard's stable history. With separate histories, the old version of a pending key, read in the core, would not be known
to have held when the lookup began, and the answer would take a second round trip to the core. A recovery can reuse indexes, so the history belongs to one epoch of
the home group, and a relay in a cell responds with that epoch and not with the generation.

## Deferred lookups

| Option | Why not |
| --- | --- |
| Move the read to the core. | A key that is pending for 20 ms then costs the whole distance, and fails while the core is down. |
| Keep each read, and repeat it in the cell until the core answers. | At 300 ms that is 25 repetitions for each of a tenth of the lookups (calculated). |
| Go to the core at the first pending reply. | One lagging member would send three fifths of its group's reads there. |
| **Defer the lookups by key.** | Chosen. |

Each read gets a number when it is sent, and a deferred lookup keeps the number of its own read. Any read of the key with at least that number was sent after the lookup
arrived, and may answer it: the paced read in the core, the repeated read in the cell, or the read of a later lookup. The first pending reply goes to the core only for a key that
is deferred already. The read of a silent group goes on beside the core's, because discarding late replies would turn an overloaded cell into a failed one.

In virtual time, 240 lookups of a pending key within 240 ms cause at most 24 reads in the core, and a group without a quorum at most 4,400 in a second (`cell_test.go`).

## Direct reads, and no requests for slow members

The first version used the core's relays and retries. On 45 machines, a cell of 30 with two domains paused and 111,000 lookups a second had a p99 of 737 ms, in one run.
A machine sent 28,000 packets a second, and the slowest passed only 19,000. One million lookups caused 357,000 hedges, 116,000 retransmissions and 85,000 reads in the core.

| Change | Why |
| --- | --- |
| A cell of up to 60 reads directly, in its own domain and the two next ones. | A value crosses the network once. The choice is symmetric, so a server has 17 peers, whose requests and responses share datagrams. |
| The tick allows one datagram in 200 µs. | The relays' tick of 0.64 ms allowed one in 90 µs. |
| A request is repeated only on evidence of a loss, and a silent member gets no hedges. | With two domains down, the slow member is the only one left. |
| A silent group is deferred after 100 ms, and a late one after 400 ms, instead of 40 ms. | Each stall of a machine had become reads in the core. |
| One member reads the pending keys of a home group for the whole cell, all together every 12 ms. | Merging by key alone would leave the core about 95,000 reads a second from 18 cells, each with datagrams of its own (calculated). A core server now gets at most 83 datagrams a second from such a member, unless they are full or repeated. |

These are single runs of 5 s on 3 saturated cores of a busy machine, with a cell of 30, two domains paused and 100 updates a second. The bytes include the queries and their responses.

| Reads | Lookups/s; MTU | p50 / p99, ms | CPU time, µs | Datagrams | Bytes | Hedges; retransmissions |
| --- | --- | --- | --- | --- | --- | --- |
| Relayed, first version | 18,000; 65,536 | 6.5 / 16 | 109 | 2.63 | 2,354 | 961; 302 |
| Direct | The same | 9.2 / 22 | 110 | 3.22 | 2,053 | 72; 80 |
| Relayed, first version | 45,000; 65,536 | 22 / 76 | 52 | 0.60 | 1,904 | 7,004; 1,663 |
| Direct | The same | 24 / 76 | 51 | 0.78 | 1,608 | 166; 1 |
| Relayed, with the other changes | 32,400; 1,500 | 41 / 180 | 70 | 1.29 | 2,125 | 154; 543 |
| Direct | The same | 24 / 76 | 66 | 1.31 | 1,883 | 153; 107 |

Direct reads save about 300 bytes a lookup and no datagram here, because late wake-ups lengthen the ticks of both. At light load they are slower. The target of 15 ms at 3,700 lookups a second
for each server needs more cores than these, and is not shown.

On real machines, three cells of 30 with two domains paused and 333,000 lookups a second failed 4.1% and 6.6% with direct reads, and 15.5% and 17.0% with relays.
A lookup took 1.9 packets and 1,125 bytes, against 2.2 and 1,435. Two machines got a third of their CPU time. That run showed four more faults:

| Fault | Change |
| --- | --- |
| Two saturated groups closed the one window, and all front ends of their cell refused lookups of every group. | Each group has a window. |
| Datagrams held 620 bytes on average, only 18% were exchanges, and a server woke four times in each tick. Stalls had probably spread the queries over three workers, each with 17 peers of its own. | A cell spreads them only after four times the backlog or burst. On one machine that halved the wake-ups. |
| 8% of the reads were pending, and each moved its fragments up to four times. | A pending reply has no data unless it has a hint, and the first repetition in the cell waits 24 ms. |
| Every lock that a lookup met cost a read in the core. | In a cell, only a lock that is met again after a second does. |

With all of these, one run of 18 cells at the same rate for each server took 1.12 packets, 924 bytes and 62 µs for a lookup, and 43% of the datagrams were exchanges.
It had other machines, 40 M names instead of 5 M, and a sixth of the updates for each lookup, so it does not show what each change gains. Its p99 was 287 ms with updates and 78 ms without.

The page of a proof is still most of the bytes. A request that names a cached version would save about a fifth of them (calculated), and was not built.

## The core's rules

They are now `coreread.Replies.Decide`, a function of the replies that returns done, write back, read again or ask all, and asserts its invariants.
Write-backs in flight and stable indexes remain in `quorumread`, because they span several reads.
