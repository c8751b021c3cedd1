# Lookup latency and update pauses under attack

All figures: `bench attack` on 8-core VMs, 5 servers with one core each, 45% of capacity, 500 updates/s. Six VMs ran the same
sequence, so each figure is the median of six runs, with the range. The VMs differ by up to 1.6 times in speed.

## Lookup p99 with two domains paused

**Problem.** p99 was 15 ms without an attack and 21 to 36 ms with one. Without updates it was 6.8 ms (5.2 to 16) under the same
attack, so the update path was the cause, not hedging: it took the survivors from 56% to 82% busy.

| Change | p99 ms | CPU-s of the survivors |
| --- | --- | --- |
| Before, 2 threads | 30 (14 to infinite) | 15.0 |
| Before, 1 thread (another series) | 48 (15 to infinite) | 11.9 |
| `fdatasync` hands off its processor, 2 threads | 20 (17 to 34) | 14.9 |
| The same, 1 thread | 22 (11 to 35) | 14.0 |
| The same, 1 thread, 8 ms between Raft flushes instead of 3 | 19 (11 to 39) | 13.1 |
| The same, 1 thread, GOGC=400 | 16 (11 to 31) | 14.2 |

The second row gave it away: less CPU time and worse latency means that the process idled with work waiting. A goroutine in
`fdatasync` keeps its processor until the runtime's monitor takes it, and the monitor sleeps up to 10 ms. `yield.SyncData` uses the
runtime's `entersyscallblock`, which hands the processor over at once.

A collection came once a second and disturbed about 10 ms, which is exactly the 99th percentile. A server that allocates now keeps
more headroom. Longer gaps between flushes were my first guess; they doubled the update latency for a gain inside the noise.

## Longest pause of updates on any shard

| Attack | Before, ms | After, ms | Change |
| --- | --- | --- | --- |
| Pause | 463 (439 to 870) | 460 (443 to 475) | Ranked pre-votes |
| Pause, moving every 1 s | 882 (530 to 917) | 559 (544 to 664) | Ranked pre-votes |
| 100% loss, moving every 1 s | 1,919 (1,758 to 1,998) | 648 (557 to 794) | Reconnection (measured together with ranked pre-votes) |
| 10% loss | 336 (192 to 710) | 115 (99 to 149) | Retransmission timeout of 50 ms |
| 30% inbound loss | 427 (257 to 1,036) | 288 (262 to 315) | The same |
| 50% loss (12 runs) | 1,099 (249 to 1,595) | 792 (370 to 1,333) | A resigning leader stops its heartbeats |
| 200 ms delay, moving every 1 s | 1,084 (852 to 1,160) | 1,074 (751 to 1,686) | None helped |

**Ranked pre-votes.** Pauses had two values, 0.45 and 0.87 s. Timers fire on 50 ms ticks, so the three survivors often campaigned
in the same tick, and with exactly a quorum alive every tie splits the vote. Dropping the pre-votes of the worse candidate removed
the second value.

**Reconnection.** After a partition of 1 s, TCP's next retransmission came at 1.4 s, and a new SYN is repeated only after 1 s. A
message connection is now replaced after 0.7 s without an acknowledgement, and connection attempts overlap at 200 ms.

**Still over 1 s:** 50% loss in one run of three, and the moving delay. A lossy leader sees all of its peers as lossy, so it can
pass the shard to the other attacked server. I did not find the cause for the moving delay.

## A suspected domain ranked after the dead ones

60 servers on 20 machines, 200,000 lookups/s, two domains paused: p99 was 94 and 84 ms against 28 to 36 ms healthy, for exactly
10 s. Timeouts are noticed in batches, so the 3 servers of one slow machine "failed in a row", their healthy domain got the 10 s
penalty, and reads went to servers that had been silent for less than that.

Ignoring a failure when the domain had answered a later request gave 53 and 40 ms, but a domain with 50% loss was then never
suspected, and the unit test of reads per lookup failed (3.61 against 3.3). The rule that stays keeps the penalty on silent servers
until their domain responds: 54 and 62 ms.

## Three passes of the whole matrix

The first two ran on a guest whose host was contended: the control row lost 24.6% once, and the losses followed the steal time
(at most 2 s per row: 10 rows, p99 5 to 14 ms; 8 to 11 s: 4 rows, 23 to 35 ms; 18 s or more: 11 rows, 0.6% to 40% lost). They
used 228,000 lookups/s. The third, on another guest that measured a lower capacity and so used 157,000, is the one in the docs. A
first pass with 50 servers measured its capacity under 310 s of steal, and its floods did not saturate; p99 was 80 to 352 ms, and two
rows failed 31% and 42%. No pass had a wrong answer. Both 60 s floods were contended, and lost 8% and 40%; a 60 s kill had p99 9 ms.
