# Member choice, hedging and retransmission

**Problem.** With 2 of 5 attacked, p99 must stay under 20 ms at no more than 3.3 reads per lookup, even when
the attacked set moves every 0.2 s. At 600 servers a front end reads from each peer 17 times a second.

`TestTailLatencyUnderAttack` runs the production reader in virtual time (0.25 ms round trip) against 7 attacks,
static and moving, on 5, 50 and 600 servers. Figures are from it unless they say otherwise.

## What was tried

| Step | Result |
| --- | --- |
| Cost per peer (round trip, loss, silence); one hedge delay per lane; probes | p99 at most 4.8 ms everywhere. Reads per lookup at most 3.3 on 5 servers, but **3.95** on 600 with a moving attack, and 4.40 when members reply "not serving": each peer is seen 3 times per move. |
| Suspect a failure domain after 3 distinct servers fail in a row | 3.95 to **3.06**, 4.40 to 3.01; p99 4.8 to 2.7 ms. It cannot trigger on 5 servers, where it would rank a survivor that lost one datagram behind the dead. |
| Hedge delay capped at 250 ms | Wrong. The simulator paused a front end, and its next hedge waited 250 ms. Now 64 ms, and 8 ms after one fast reply. |
| Healthy means "cost below the hedge delay" | Wrong: members that slow down gradually raise the delay that judges them (p99 7.3 ms). Also comparing with the group's third-fastest member brought it under 5 ms. |
| Probe budget with a floor of 200 a second | On 100 real, CPU-starved servers there were 0.27 probes per lookup. The floor is now 50; every attack still passes. |
| A window that counts only requests | 512 reads of 6 KB fragments caused mass retransmission, and some missed the deadline under the race detector. A member now caps response bytes at 48 times the request and sends the rest to the stream: retransmissions in that test fell from about 1,060 to 133. |
| Drop stream requests at a concurrency limit | Recovery then depends on the retransmission budget. They queue instead. |

A reply from a newer epoch is treated as lost instead of parking the read. That needs no extra state, and three
other members can still answer while the map is fetched.

## On real processes

`bench attack`, 5 servers with one core each, 500 updates/s, 5 s of attack, one run each on a shared machine.
No lookup failed or was wrong. Reads per lookup are below 3 because lookups share reads.

| Attack on 2 domains | Lookups/s | p99 ms | Worst second | Reads per lookup |
| --- | --- | --- | --- | --- |
| Pause | 90,000 | 9.7 | 12.8 | 2.67 |
| Delay 20 ms | 90,000 | 8.7 | 10.8 | 2.66 |
| Flood of the DNS and peer ports | 90,000 | 10.5 | 14.9 | 2.96 |
| Pause, moving every 200 ms | 40,500 | 9.5 | 14.6 | 2.85 |

An earlier pause run had a p99 of 30 ms even before the attack. The machine was far busier then, and 500 updates/s
cost as much CPU as 100,000 lookups/s (two syncs and several wake-ups each); Raft flushes are now spaced under load.

## Queueing taken for distance

On 120 machines at one site, the healthy step after a flood had 2.6 M member reads a second in place of 1.4 M, and a p99 of 205 ms. The counters suggest that
every quorum had taken 10 ms for a second, so that the members read from all five, and that this load kept the delay. A member now subtracts the mean round trip
within its own domain, where a delay can only be queueing. In `TestQueueingIsNotTakenForDistance` that lowers the reads of a lookup from 4.0 to 3.0. It was not
measured on machines again. A long memory of the shortest round was rejected, because a fleet must notice a distance that it did not have at its start.
