# Cells at distant sites

**Question.** Do lookups, updates and revocations meet their targets with cells 20 to 300 ms from the core? `benchmarks/sites.sh` runs each case. No answer was wrong in any run.

## Current figures

Commit 06f703be ran a core of five and three cells of five on four shared cores, so the targets' six cells were not repeated. Figures that slashes separate are runs. A test suite shared the cores with
each third run, and with the second of `core_killed`. Updates are uniform. Unless a row says otherwise, the settings are
`ROUND_TRIPS=0,150ms,300ms NAMES=100000 RATE=3500 UPDATE_RATE=100`, which has the ratios of the defaults. "No read-back" adds `ATTACK_FLAGS=--no-read-back`.

| Case | Measured | Target |
| --- | --- | --- |
| `lossy`: 400 ms, 1% loss, 200,000 names, 2,000 lookups/s, 40 s | No revocation. 0 / 0 / 2 of 80,000 lookups failed. Every transaction was acknowledged, with a p99 of 2.1 / 1.7 / 2.2 s. | Met |
| Beside that load | 50,000 names were imported in 5.8 / 5.9 / 7.5 s, and signed in 9.5 / 9.8 / 12.8 s. The p99 of a serial was 3.0 / 3.7 / 2.8 s. | Met |
| `two_domains`: lookup p99 at 300 ms, above that at 0 ms | 149 / 46 / 148 ms | Missed |
| The same, no read-back | 0.8 / 0.1 / 0.1 ms | Control |
| `transactions`: the same | 603 ms (one run at 50,000 names, before the delayed invalidations) | Missed |
| The same, no read-back | 0.3 / 0.3 / 3.1 ms | Control |
| `transactions`: update p99 | 623 / 639 / 672 ms | Met |
| `two_domains`: update p99 over 12 s | 606 / 606 / 639 ms | Missed |
| The same over 30 s, one name and no change of the chain | 319 ms (one run) | Met |
| `core_killed` for 20 s, `--zipf 0`, 6,000 lookups/s (before the change of the congestion control) | 99.82 / 99.89 / 99.84% answered | Missed |
| The same on 200,000 names, which is the target fleet's ratio of updates to names | 99.92 / 99.90 / 99.86%. Unbound answered 399 / 400 / 399 of 400 queries, with no SERVFAIL. | Met once |

**The flood's effect on the other cells misses its target of a tenth.** Commit 1d317833 ran `flood` and `flood_control` six times on 32 idle cores, with seven cells, `DURATION=10s` and `--no-read-back`. No lookup of another cell failed.
Their p99 was 1.7 to 2.8 ms before the flood. During it, it was at most 3.0 ms in two runs, up to 5.0 ms in three, and 102 ms at the two farthest cells in one. Without the flood it stayed within 2.9 ms, but changed by a factor of 0.6 to 1.3.
The flooded site's traffic to the others changed by under 4%, and the median update not at all. The sites share one kernel and its memory, which may be the cause. That is not traced.

## Distance

`CASES=registry_mix ROUND_TRIPS=0,20ms,X NAMES=100000 UPDATE_RATE=50`, one run each, with 1,000 to 3,000 lookups a second for 8 to 15 s. Every update was acknowledged.

| Farthest round trip, ms | Update p50 / p99, ms | Failed lookups | Revocations |
| --- | --- | --- | --- |
| 100 (beside a test suite) | 107 / 152 | 0 | 0 |
| 300 | 303 / 311 | 0 | 0 |
| 600 | 606 / 623 | 0 | 0 |
| 1,000 | 1,016 / 1,032 | 4 of 45,000 | 0. The far cell's leases lapsed once for 0.3 s, at the start. |
| 1,500 | The far cell was not filled after 4 minutes. | | |

At 1 s a read in the core reaches the timeout of a lookup, so a pending key is answered only if its value arrives first. 1.5 s is the timeout of a connection attempt, which is the presumed cause
there. A lease would end at 1.8 s. No path on Earth is that long, so none of these timers was changed.

A cell exchanged 85 KB/s with the other sites without updates, 252 KB/s at 50 updates a second, and 693 KB/s at 200. That is **3.0 to 3.3 KB and 23 to 27 packets for each update and cell,** in both directions and with
IP headers. At these rates nearly every invalidation, value and report is a packet of its own, for each of five members. Higher rates share packets, and were not measured at a distance.

## The revocation at 400 ms and 1% loss

It had four causes. Each was traced with the kernel's counters, `ss`, and a log of the overdue entries.

| Cause | Evidence | Remedy |
| --- | --- | --- |
| The benchmark delayed connections that already existed. | After the jump from 0 to 400 ms, up to 19 of them counted a retransmission as outstanding although nothing was lost. They then repeated a lost segment only at a timeout, after 1.3 s or more. No new connection did. A wait of 11 s had not helped, because the streams were idle in it. | The sites exist before the servers start. The revocation under load then ended. A real route change of that size can still cost one. |
| An import puts values ahead of the invalidations while TCP doubles its window. | With the distance in place from the start, the import of the zone revoked the cell in both runs. Its reports were 0.7 to 0.9 s old on average, and over 1 s at times. | A group that still reports gets three of its own round trips more, and at most 1 s more. A separate connection for invalidations would remove the wait, but double the packets. |
| A connection was replaced after 700 ms without an acknowledgement. | Two losses of one segment exceed that. The replacement takes three round trips, and loses the queued messages. | The timeout grows by five round trips. That was the first guess, and by itself it did not end the revocation. |
| CUBIC, the default of Linux, sends under 40 KB/s on such a path (calculated). The test machine's default is BBR, which hid that. | With CUBIC the cell was revoked three times in one run, and 12% of the updates failed. | See below. |

## Congestion control

With two domains paused, the update p99 of most seconds was 440 to 570 ms. Entries waited for the gate for up to 240 ms longer, in bursts that ended together. BBR cuts its window to four packets every 10 s to measure the path,
and without a spare member each such stall of any connection delays a commit. That BBR's probe is the stall was inferred from the comparison below (one run each).

| Algorithm | Update p99 over 30 s, two domains paused | Revocations at 400 ms and 1% loss |
| --- | --- | --- |
| BBR | 557 ms | 0 |
| CUBIC | 401 ms, and 311 ms in every second after the first | 3 |
| BBR for 8 s after a retransmission, and else CUBIC (chosen, from 100 ms on) | 319 ms | 0 |

The kernel must allow both algorithms, which only the operator can arrange. Invalidations in datagrams would avoid TCP altogether, but share the peer port with a flood.

## Delayed invalidations

A cell beside the core lost as many lookups to a killed core as the farthest, because both were invalidated at once and then waited for the farthest report. A near member now gets its invalidation 50 ms earlier
than it must to report in time, and at once if it is busy. The commit waits as before. The table has the percentage of failed lookups in alternating runs at 100 updates a second on 100,000 names.

| Cell | Invalidated at once | Delayed |
| --- | --- | --- |
| 0 ms | 0.24 / 0.22 / 0.39 | 0.10 / 0.04 / 0.03 |
| 150 ms | 0.18 / 0.25 / 0.41 | 0.21 / 0.06 / 0.17 |
| 300 ms | 0.20 / 0.31 / 0.34 | 0.24 / 0.19 / 0.29 |
| Reads that met a pending key before the kill, all cells | 0.22 / 0.21 / 0.25 | 0.16 / 0.12 / 0.14 |

The cost is that a near member's sudden delay of over 50 ms is no longer hidden by the distance of the farthest. It has not run on many machines.

## What stands in the way

- **The p99 of a far cell is set by the read-backs.** The generator looks up each name the moment it is acknowledged, which is 1.4% of the lookups, or 2.9% with two names. The target fleet would have 1%.
  The value needs half a round trip to get there, which is the 152 ms measured at 300 ms, and the least that physics allows. A real client needs as long to learn of the acknowledgement.
  Without read-backs, 0.11% to 0.19% of the reads meet a pending key, so the small zone does not reach p99. The target fleet has half that ratio of updates to names.
- **After a transaction the key stays locked** for one and a half round trips more, because rule 1 invalidates its release too. A lookup then reads the lock and the status record in turn. A placeholder that names the
  status record would save one of the two round trips, and still miss 5 ms.
- **The first second of a pause** has an update p99 of 0.8 to 1.0 s. The election takes 0.3 s or more, the new leader invalidates the uncommitted entries again, and only then takes writes. That is two round trips.
  It concerns two fifths of the shards once, which is over 1% of the updates of 12 s, and under 1% of those of 30 s.
- **A killed core** leaves pending what was invalidated in the cell's last round trip. Any of those entries may have been acknowledged, so the rules require that, and the far cell's share did not change.
  Only 4 of about 900 failed lookups were of an updated name. The others presumably needed one of the pending NSEC3 pages, of which the zone has a thirtieth as many as names, while a quarter of the updates change about two.
  The share grows with the updates for each name, and with the distance. Serving the old opt-out proof of a pending page would remove nearly all failures, but weaken rule 3.
- **Two such clusters on four cores** failed nearly all lookups. Leases need CPU time.

## What failed

| Symptom | Cause | Remedy |
| --- | --- | --- |
| With two domains paused, a few lookups of pending keys failed at 300 ms. | A cell asked three members of the core, and hedged after about two round trips. The hedge returned near the timeout of 1 s. | From 100 ms on it asks all five. With 100 names that keep changing, p99.9 at 300 ms fell from 705 to 344 ms, and the failures from 1 to 0 of 2,400. |
| With 1% loss as well, 5 of 9 runs shed 30 to 128 of 7,200 lookups. | A member lagged behind a lost TCP segment, so the replies disagreed. The read waited 400 ms for the paused members, which closed the congestion window of the group. | Such a read is deferred at its first timeout. Four further runs failed 1 of 16,800. |
| A revoked cell that reached a neighbor but not the core stopped answering. | It took the catalog only from the core and its own cell, and the neighbor's replies required a newer one. | It also asks a neighbor. That is safe, because the read is of the neighbor's generation under that one's leases, and both have one realm. |

## Earlier runs with a killed core

| Commit | Cores | Updates/s, names | Outage | Lookups answered | Unbound, of 400 queries |
| --- | --- | --- | --- | --- | --- |
| Not recorded | 4, starved for 4 s | 50, 100,000 | 10 min | 99.886% | Not run |
| 82d757da | 4 of a busy machine | 50, 100,000 | 620 s | 99.918% of 5.2 M | 400 valid |
| 82d757da | The same | 50, 100,000 | Ended at its deadline after 615 s | No final count. The progress lines, which overcount, show 8.8% unanswered. | 400 valid |
| 82d757da | The same, saturated | 200, 200,000 | Ended by hand after about 100 s | About 99.4% in the better seconds | 40 of 40 valid |
| 0942ffab | 32 | 200, 200,000 | 32 s | 99.829% of 448,000 | No SERVFAIL, but one DS query had no AD flag, perhaps because an update had removed the record |
