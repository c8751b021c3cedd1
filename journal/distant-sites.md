# Cells at distant sites

**Question.** Do lookups, updates and revocations meet their targets with cells 20 to 300 ms from the core? `benchmarks/sites.sh` runs each case, and
[performance](../docs/performance.md#distant-sites) has the figures. No answer was wrong in any run.

## What failed

| Symptom | Cause | Remedy |
| --- | --- | --- |
| With two domains paused, a few lookups of pending keys failed at 300 ms. | A cell asked three members of the core, and hedged after about two round trips. The hedge returned near the timeout of 1 s. | From 100 ms on it asks all five. With 100 names that keep changing, p99.9 at 300 ms fell from 705 to 344 ms, and the failures from 1 to 0 of 2,400. |
| With 1% loss as well, 5 of 9 runs shed 30 to 128 of 7,200 lookups. | A member lagged behind a lost TCP segment, so the replies disagreed. The read waited 400 ms for the paused members, which closed the congestion window of the group. | Such a read is deferred at its first timeout. Four further runs failed 1 of 16,800. |
| A revoked cell that reached a neighbor but not the core stopped answering. | It took the catalog only from the core and its own cell, and the neighbor's replies required a newer one. | It also asks a neighbor. That is safe, because the read is of the neighbor's generation under that one's leases, and both have one realm. |
| At 400 ms and 1% loss, the farthest cell was revoked about 7 s after the delay began, and returned after 5 s. One log shows that, and three more of five runs had failures at that second. | The benchmark raised the round trip from 0 at once, and BBR sizes its window by the shortest one of the last 10 s. That was a guess, and it is refuted. | None. With a wait of 11 s before the load, the cell was still revoked in both runs on 32 cores. |

## What stands in the way

- **The p99 beside transactions** is two round trips to the core. The generator reads back every name as soon as it is acknowledged, which was over 2% of the lookups. The key is then
  still locked, and a locked marker does not name its status record, so the two reads follow each other. A marker with that hint would save one. The other needs the release to precede the acknowledgement.
- **The p99 with two domains paused** is up to 11.8 ms above that beside the core, against a target of 5 ms. Without updates it was 1.95 to 2.3 ms in all cells (one run), so updates cause the excess.
  The update p99 of that case includes the elections at the start of the pause.
- **A killed core** leaves the keys of the updates in flight pending, and distance and the update rate raise their number. The table below has every run.
- **The flood's effect on other cells** is below the noise of a p99 over 12 s, so a limit of a tenth is not shown. With updates, the p99 of one cell before the flood was 2.6 ms in one run and 104 ms in the other.
  Without updates and with 100,000 datagrams a second, the six p99 went from 1.09, 1.31, 1.92, 1.47, 1.44 and 1.18 ms to 1.31, 1.66, 1.38, 1.38, 1.60 and 1.63 ms (one run).
  The site's traffic to the others went from 624 to 612 KB/s with the reference flood (`FLOOD_RATE=0`), from 621 to 623 with 100,000, and from 132 to 130 without updates.
- **The revocation at 400 ms and 1% loss** happens once, early in the load. Failures peak in seconds 7 to 9 of both runs, and one log shows the return after 4.8 s.
  It thus follows the start of the load, and not that of the delay. Its cause has not been traced.
- **Two such clusters on four cores** failed nearly all lookups. Leases need CPU time.

## Runs with a killed core

| Commit | Cores | Updates/s, names | Outage | Lookups answered | Unbound, of 400 queries |
| --- | --- | --- | --- | --- | --- |
| Not recorded | 4, starved for 4 s | 50, 100,000 | 10 min | 99.886% | Not run |
| 82d757da | 4 of a busy machine | 50, 100,000 | 620 s | 99.918% of 5.2 M | 400 valid |
| 82d757da | The same | 50, 100,000 | Ended at its deadline after 615 s | No final count. The progress lines, which overcount, show 8.8% unanswered. | 400 valid |
| 82d757da | The same, saturated | 200, 200,000 | Ended by hand after about 100 s | About 99.4% in the better seconds | 40 of 40 valid |
| 0942ffab | 32 | 200, 200,000 | 32 s | 99.829% of 448,000 | No SERVFAIL, but one DS query had no AD flag, perhaps because an update had removed the record |
