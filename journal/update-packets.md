# Slow groups, and the packets of an update

**Its design for NSEC3 records is superseded by [owning-leaves](owning-leaves.md).**

**Problem.** On machines, a core of 60 with 18 cells and two domains paused acknowledged 72% to 90% of 20,000 registry updates a second
within 2 s. An update cost the core 35 packets, of which 7 were write datagrams, and its slowest machines saturate at about 20,000 packets a second.

## What the counters showed

The first guess was that the admission windows let two slow groups hold up all updates. **That explains only a part.**

- In virtual time the old windows passed two saturated groups without harm, and delayed 6% of the other updates when two groups stalled.
- In the worst step, the 2nd percentile of all updates was above 1 s, and every group applied equally few writes. The shed updates about match the signed ones that did not run.
- That step had 5.1 write datagrams for each write, against 2.5 in the step before. The writes themselves were thus slow, and each was resent.

With two domains paused, every write waits for the slowest of 54 servers of cells, which is the probable cause. It is not proven.
`update_round_microseconds_total` and `update_window_microseconds_total` now separate the writes from the queue.

The two slowest machines of the core were also two of its three live signers.

## Each change by itself

None changes a wire or stored format. The figures in virtual time come from the tests named, at the rates of that run.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Windows for each group, and 300 ms more for each round with cells | Other updates within 2 s beside two stalled groups (`TestStalledGroupsDelayNoOtherUpdate`) | 93.7% | 100% |
| Requests wait up to 16 ms | Requests in a datagram of a front end with 555 registry updates a second, on 60 processes | not counted; about 1 on the machines | 3.6 |
| Responses wait up to 16 ms | Responses in a datagram, at 5,400 a second to 36 front ends (`TestFrequentMessagesToManyDestinationsShareDatagrams`) | 1 | 2.65 |
| No resend while the leader acknowledges older writes | Requests for each write that takes 1.5 s (`TestWritesInTheQueueOfASlowLeaderAreNotResent`) | 4.11 | 1.01 |
| Requests to the signers wait up to 24 ms | Calls for 1,000 requests at 110 a second (`TestFrequentRequestsShareCalls`) | 1,000 | 281 |

The 300 ms had no gain of their own in virtual time: with writes of 50 to 300 ms, the old windows also passed every update.
The delays add about 16 ms to a round of writes and 15 ms to a signed update, and apply only at rates at which they save packets.

**The totals on one machine show no gain.** 60 processes on three busy cores took 555 updates a second at one front end:

| Build | Packets for each update | Datagrams other than reads | CPU ms |
| --- | --- | --- | --- |
| Before | 29.1 / 28.4 / 27.3 | 6.7 / 6.5 / 6.3 | 6.4 / 6.2 / 6.0 |
| After, without the rule for resends | 30.6 / 30.1 / 29.7 | 6.9 / 6.8 / 6.6 | 6.0 / 6.2 / 5.7 |

At that rate a leader has one front end, so no response waits. The sequencer's rounds, which run as fast as the cores allow, make most
of the reads, and with the pings over half of the messages. The runs did not alternate. Only machines can show the sum. By projection, the 7 write datagrams become 3.

## What an update is made of

These are counts by caller on the same 60 processes. About a fifth to a quarter of the updates are transactions.

| For each transaction | Count |
| --- | --- |
| Quorum reads, each of a key that is then locked | 5.0 |
| Writes of locks | 4.7 |
| Decision | 1 |
| Releases and the deletion of the status record | 4.8 |

The sequencer adds about one read for every two updates, beside its passes over the counters.

## Not built

| Option | Reason |
| --- | --- |
| No probe of the home shard; a better guess in `mayBeUnsigned` | The registry workload made no probe, and no transaction began at the leaders. |
| The status record's deletion in a later write | It saves 1 write of 10.5, which now shares its datagram. |
| A lock that stores the new page as a difference | It needs format 4, and saves bytes but no packet. |
| Reads at the leader | The commit compares the values, so they need no quorum, and 6 datagrams for each key would become a share of 2. A response holds no value today, and a rejection would still need a linearizable read. |

## The design for NSEC3 records only in pages

[owning-leaves](owning-leaves.md) supersedes this, and converts a zone in place.

A first DS record changes the name's stripe, two stripes of NSEC3 records and one or two pages. Without those two stripes a transaction would
have about 3 reads, 2.7 locks and 6.5 writes, and an average update a third fewer writes. These figures are projected.

1. A flag of the zone's chain, allowed from format 4, says that the leaf whose range holds a hash owns that record. Other leaves hold copies.
2. `dnssec.Editor` takes a record and its predecessor from the leaves, which its swaps already make conditions.
3. A leaf is then no derived value. Its release journals the difference of its owned entries, and a split of a leaf must journal none.
4. Exports, transfers, backups, renewal and the check list the owned entries of leaves. Import writes no stripes for them.
5. `zone rebuild` converts a zone under a new ID. That keeps its keys, but restarts its history, so secondaries need one AXFR.

Steps 3 and 4 decide whether a secondary gets the right records, and they touch about 25 files.
