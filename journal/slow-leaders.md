# A slow server of the core leads nothing

**Problem.** In the [run of 600 servers](slow-core.md), core machines that lost half of their CPU time saturated. Half of their packets were the feed to the cells, which only
leaders send. A leader did not resign there: that needs four live members, since any leader waits for each of three, and it looks at the lowest recent round trip.

## Options

| Option | Verdict |
| --- | --- |
| Resign also with three members | Not built. The slow server has the longest log, so it can win the election, and the spreading of leaders would give it shards again. |
| The mean lateness of the server's own ticks | Not enough by reasoning. It misses the queues in front of the process. |
| **Tick lateness plus the median over the partners of the mean round trip above the lowest one, exchanged with each ping** | Built. Distance cancels out, one slow partner does not move the median, and equal load demotes nobody. |
| The same without cells | Built and dropped. It failed the two scenarios of an [overload that follows the leader](leaders-under-overload.md), and the larger pings failed two of rebuilds over slow links. |

The first version kept each partner's last mean for 2 s, so two freshly paused partners could hide a slow survivor. A demotion came 4.0 s after the CPU limit with it and 3.3 s without, one run each.
With five live members it came after 2.4 and 2.8 s. The first slow ping can take a second, and four windows of 0.4 s follow.

## Results

A core of 5 and three cells shared 4 cores of a busy machine, with 1,800 lookups and 500 registry updates a second. For 14 s, one server of the core had 12% of a core and two others were paused.
The builds ran alternately, and the figures include the time before the demotion.

| Figure | Before | After |
| --- | --- | --- |
| Updates acknowledged, % | 80.3 / 92.3 / 83.5 | 97.5 / 99.6 / 98.4 |
| Update p50, ms | 1,245 / 573 / 852 | 295 / 197 / 213 |
| Lookup p99, ms | 492 / 639 / 483 | 385 / 225 / 205 |

Two further runs of the new build acknowledged 99.9% and 96.1%. Each commit still waits for the slow server while only three are live. An import of 1 M names into a core with two cells demoted nobody.

## Evacuations of slow servers

The same run logged 122 attempts to replace a member. All but 8 at the start named the six servers of three machines. An accusation needs three other live members, so the paused
domains were not the cause. The detector took 2 s without an answer in under a second for a failure, because no lookup waits that long. With cells most lookups do not read the core, and the rebuild costs more.

A suspect that still sends any message now stays for 30 s. A second failed member ends that wait, so an attack that spreads meets the same evacuations as before. The logs do not
show whether those machines were late or wholly silent for 2 s. In the second case they would still be evacuated.
