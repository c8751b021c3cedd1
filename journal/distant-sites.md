# Cells at distant sites

**Question.** Do lookups, updates and revocations meet their targets with cells 20 to 300 ms from the core? `benchmarks/sites.sh` runs each case, and
[performance](../docs/performance.md#distant-sites) has the figures. No answer was wrong in any run.

## What failed

| Symptom | Cause | Remedy |
| --- | --- | --- |
| With two domains paused, a few lookups of pending keys failed at 300 ms. | A cell asked three members of the core, and hedged after about two round trips. The hedge returned near the timeout of 1 s. | From 100 ms on it asks all five. With 100 names that keep changing, p99.9 at 300 ms fell from 705 to 344 ms, and the failures from 1 to 0 of 2,400. |
| With 1% loss as well, 5 of 9 runs shed 30 to 128 of 7,200 lookups. | A member lagged behind a lost TCP segment, so the replies disagreed. The read waited 400 ms for the paused members, which closed the congestion window of the group. | Such a read is deferred at its first timeout. Four further runs failed 1 of 16,800. |
| A revoked cell that reached a neighbor but not the core stopped answering. | It took the catalog only from the core and its own cell, and the neighbor's replies required a newer one. | It also asks a neighbor. That is safe, because the read is of the neighbor's generation under that one's leases, and both have one realm. |
| At 400 ms and 1% loss, the farthest cell was revoked about 7 s after the delay began, and returned after 5 s. One log shows that, and three more of five runs had failures at that second. | The benchmark raised the round trip from 0 at once, and BBR sizes its window by the shortest one of the last 10 s. This is inferred, and not verified. | The benchmark now waits 11 s. That has not been measured on an idle machine. |

## What stands in the way

- **The p99 beside transactions** is two round trips to the core. The generator reads back every name as soon as it is acknowledged, which was over 2% of the lookups. The key is then
  still locked, and a locked marker does not name its status record, so the two reads follow each other. A marker with that hint would save one. The other needs the release to precede the acknowledgement.
- **The update p99 with two domains paused** includes the elections at the start of the pause.
- **A killed core** leaves the keys of the updates in flight pending, and distance raises their number. They cost 0.067% of the lookups at 50 updates a second on 100,000 names.
  For about 4 s of the run, other work starved the cores, and leases lapsed. The whole run therefore failed 0.114%.
- **The flood's effect on other cells** needs cores for each site, which the script assigns from 11 on. On four shared cores their p99 doubled, which shows only the shared CPU time.
- **Two such clusters on four cores** failed nearly all lookups. Leases need CPU time.
