# A slow machine in the core

**Questions for the full size.** Do leases hold with 540 members on machines that lose half of their CPU time? What do neighbors, cached values and cheaper updates leave of the tail
with 18 cells? Do colocation and a shorter tick lower it further? A smaller cluster has a third of the feed, which is half of a core machine's packets.

## What the run showed

Commit 235d02bc, a core of 60 and 18 cells of 30 on 300 machines, 5 M names, 2 M lookups and 20,000 updates a second, two domains paused. The three builds ran twice, in turn.
The limit's p99 was 68 ms. No answer was wrong, and no running server's lease lapsed.

| Zone; tick | p50, ms | p99, ms | Failed | Updates acknowledged | Round of writes, ms | Reads of cells in the core |
| --- | --- | --- | --- | --- | --- | --- |
| Scattered; 3.4 ms | 21 / 25 | Over 1% failed | 4.3 / 6.0% | 53 / 50% | 790 / 1,050 | 208,000 / 270,000 a second |
| Colocated; 3.4 ms | 17 / 17 | 135 / 352 | 0 / 0.54% | 99.98 / 89% | 161 / 305 | 34,000 / 55,000 |
| Colocated; 1.4 ms | 14 / 13 | 279 / 135 | 0.18 / 0.09% | 97 / 99.96% | 351 / 166 | 67,000 / 37,000 |

**The first row was worse than the design before all those changes,** which had failed under 1%. I had expected a gain. That earlier run had 40 M names, so an eighth of the share of pending pages,
and its least idle core machine had lost 18% to 34% of its time. Here four core machines lost 45% to 55% for minutes. Such a machine passes about 23,000 packets a second. The normal load was
28,000 with colocation and over 40,000 without, and with two domains paused nothing can replace it.

The overload then fed itself:

1. Its shards committed late, so their keys stayed pending, and more lookups met one.
2. A relay read those keys in a batch every 12 ms, whatever had become of the last, and repeated them after a delay that the fast groups had set.
3. After 400 ms, each front end asked a second relay, and then read the core itself. That happened 595,000 times in 9 s, from 324 servers in place of 18.

The core sent 4.9 M datagrams in 9 s in place of 1.3 M, and its kernels dropped 170,000.

The shorter tick lowered the median by 4 ms for 45% more packets in the cells, and the p99 shows no difference. It was not taken.

## The changes

| Change | In virtual time |
| --- | --- |
| A home group gets three batches for each round trip of queueing, and no more while four are unanswered. | A member that answers after 300 ms gets at most 41 datagrams a second, where the timer allows 83. |
| A request of such a batch is repeated only after 100 ms and two of that member's round trips, or on evidence of a loss. | Without this, the same member got 120. |
| A front end waits for a relay for as long as that answers. A relay that hears no member of the home group says so. | A result after 800 ms causes no further read. |
| A leader whose members all answer late spaces its payloads by up to 48 ms in place of 16. | It sends a third of the payloads. One slow member changes nothing. |

## Questions for the last run

1. On the 30 machines of a core alone: what does an update cost, where is the peak, and do serials keep up with 70 ms between the domains and two of them paused?
2. At full size with 40 M names: do these changes end the collapse, and does p99 hold while two domains of every cell are filled?

[Performance](../docs/performance.md#updates) answers the first. The collapse did not recur in seven steps with two domains out, although a machine of the core lost 64% to 72% of its time in six of them.
A pending key waited 33 to 42 ms for the core, and the cells made at most 28,000 reads a second there. That run also had eight times the names, and [demoted](slow-leaders.md) slow leaders, so it does not
show what each change gains. p99 did not hold during the fill. [Cells on many machines](cells-on-machines.md#where-the-time-goes) has the rest.
