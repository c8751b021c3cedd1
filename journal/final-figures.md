# The final figures beside 2f04df9

**The problem.** Most published figures came from older builds, and some from builds that the history does not hold. The page of that time, with the measurements that were not repeated, is
`docs/performance.md` at commit 7c2b969d. The runs below alternated with 2f04df9 on guests with 32 AMD EPYC cores. [Performance](../docs/performance.md) has their commands.
Slashes separate the runs. The *wait* of a run is the time for which the guest's CPUs waited for the host's, summed over all of them.

## Lookups per CPU-second

| Series | Build | Knot | Sockets | AF_XDP | Wait, s |
| --- | --- | --- | --- | --- | --- |
| Beside `updates.sh` | 2f04df9 | 65,018 / 53,547 / 62,853 | 47,972 / 43,143 / 53,987 | 68,029 / 64,210 / 65,611 | 0 / 4 / 0 |
| | 7c2b969d | 54,531 / 50,216 / 56,822 | 46,221 / 44,971 / 49,512 | 55,844 / 60,375 / 81,728 | 1 / 1 / 0 |
| Alone | 2f04df9 | 56,649 / 54,385 / 56,212 | 50,660 / 45,664 / 48,901 | 76,557 / 75,920 / 77,311 | 1 / 0 / 0 |
| | 373c8061 | 54,362 / 57,825 / 70,728 | 49,620 / 58,926 / 50,443 | 64,880 / 80,794 / 59,922 | 9 / 1 / 36 |

Four of those six AF_XDP pairs looked like a regression, so a third series measured only that, with no wait. It shows none: 2f04df9 gave 69,276, 75,516, 82,840, 87,088, 70,962 and 69,364,
and 373c8061 gave 74,501, 71,626, 74,042, 77,519, 70,682 and 68,463. The ratio of 0.55 from three shared cores did not recur.

**What stands in the way.** In a profile on sockets, 57% of the busy samples are in the process and 43% in the kernel. The largest functions of the process are the prefetch of table entries and `memmove`,
with 3.7% each, and then SipHash with 1.3%. No cheap gain was found, and no code was changed. A ratio of 1.3 needs 30% less time in all, which is half of the process's share.
A registry lookup makes 2.1 quorum reads where Knot reads its own memory.

## Updates

| Build | etcd | Plain | Its p99, ms | Registry | Its p99, ms | Median of a lone plain update, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2f04df9 | 20,222 / 20,689 / 22,517 | 19,208 / 19,551 / 22,173 | 57 / 47 / 45 | 7,175 / 7,221 / 7,733 | 303 / 311 / 287 | 2.8 / 3.3 / 3.1 |
| 7c2b969d | 21,740 / 20,717 / 21,955 | 21,566 / 19,852 / 23,001 | 43 / 48 / 40 | 8,692 / 10,471 / 11,053 | 221 / 184 / 176 | 4.7 / 4.7 / 4.2 |

The registry mix gained 1.21 / 1.45 / 1.43 times. These runs left out the script's rows for a fixed high rate, a hot name and two names. [The roofline](update-roofline.md) stands: an update waits for about 8.5 passes of
the storage loops, and no function has over 4% of its CPU time. **A lone update is 1 to 2 ms slower than at 2f04df9 in all six pairs. That is not traced.**

## One cell

| `cell-cost.sh` | Build | p50, ms | p99, ms | CPU µs | Peer bytes |
| --- | --- | --- | --- | --- | --- |
| No updates | 2f04df9 | 3.1 / 3.4 / 3.2 | 7.0 / 14.3 / 7.0 | 60 / 65 / 60 | 1,302 / 1,295 / 1,305 |
| | 78b298ba | 6.4 / 6.5 / 6.5 | 12.5 / 15.9 / 17.4 | 51 / 51 / 52 | 345 / 340 / 344 |
| Updates | 2f04df9 | 4.2 / 4.0 / 4.2 | 18.4 / 12.5 / 16.1 | 105 / 107 / 105 | 1,546 / 1,551 / 1,551 |
| | 78b298ba | 6.8 / 7.0 / 6.9 | 15.4 / 17.9 / 14.6 | 65 / 66 / 64 | 337 / 336 / 340 |
| Paused | 2f04df9 | 4.2 / 4.4 / 4.0 | 19.5 / 13.3 / 12.0 | 83 / 86 / 78 | 1,514 / 1,513 / 1,506 |
| | 78b298ba | 6.9 / 7.3 / 7.0 | 15.4 / 18.9 / 16.1 | 49 / 53 / 49 | 296 / 294 / 299 |

The waits were 6 to 42 s in runs of 96 s, which included the attacks on five servers. The median is the cell's [tick](cell-ticks.md), which trades latency against datagrams and CPU time, so the two missed targets oppose each other.
The bytes are those of a small zone, whose reads often confirm a cached value, and of loopback's MTU. [With 1 million names](cell-lookup-cost.md) they were 435.
They do not rise with the updates, although the cell receives them. The counter sees only the cell's peer ports, so it can miss connections that the cell opens to the core.

## A flooded server

The published rates of promise 4 came from an unsigned zone at a6faf98. With a signed zone, neither 2f04df9 nor the present build keeps 99% at them, so this is no regression of the cells.
The losses come in single seconds: of 3,000 queries in each second at 200,000, one run answered 2,315, 2,945, 2,006, 2,676 and 3,000. The kernel needs about 3 µs to deliver a datagram, or 1 µs to drop it in the filter
(`experiments/droppath`), which is 60% to 70% of the core at those rates. That the process then falls behind is inferred, and not traced. No rate between 120,000 and 200,000, or between 400,000 and 700,000, was tried.

## Overload

| Build | Capacity | p99 without slow servers, ms | With them | Wait, s |
| --- | --- | --- | --- | --- |
| 2f04df9 | 91,013 / not recorded / 122,498 | 20.5 / 27.7 / 15.6 | 26.1 / 35.8 / 18.9 | 76 / 41 / 1 |
| 8c9c732c | 108,982 / 102,438 / 104,373 | 53.3 / 18.9 / 20.5 | 34.8 / 21.0 / 16.4 | 3 / 4 / 0 |

These are the percentages that were answered within 200 ms in each second. The spike is the fourth to the sixth.

```
8c9c732c   80  94  97   9 0 0  0 3  4 11   9  18  65  99 100
8c9c732c   99 100 100  23 0 0  1 5 16 55  99  99 100 100 100
8c9c732c  100 100 100  22 1 1  2 9 32 93 100 100 100 100 100
2f04df9   99 to 100, then 13 to 37, and 0 until the end, in all three runs
```

In its second run, 2f04df9 still failed the generator's first query after the spike, so the step at twice the capacity did not start. The script then printed the result of an earlier run, 137%, which is discarded. It now reports that case.
[The admission's entry](admission-of-lookups.md) has the obstacles: at ten times the capacity the servers read half of the queries only to drop them, and even a fleet that keeps its full capacity needs 2.8 s to answer the retries.

## The read path's constants

The target is 25 tuning constants. The count is of the numeric constants outside tests and enumerations. Sizes, identifiers and input limits do not count as tuning.

| Build | `quorumread` | `readclient` | `readserver` | All | Tuning |
| --- | --- | --- | --- | --- | --- |
| 2f04df9 | 50 | 23 | 7 | 80 | 61 |
| ebe8f9a1 | 69 | 43 | 9 | 121 | About 95 |

**The count rose.** Cells, neighbors, offloading and stalls added their own rules, and the one link layer that was to replace the relays, the pacers and the grid was not adopted. `tick.go` alone has 23.

## Knot with secondaries

An earlier series with nine updates for each median ran out of time after Knot's part. It agrees: 1,323 / 1,554 / 1,350 ms until all servers showed an update, and 9.5 s for an update with two secondaries paused.
The likely cause of the latter is that Knot's update waits behind the timeouts of its NOTIFY messages, which was not checked. A shorter timeout was not tried.
With two servers paused, stripedns's median of three updates was 55, 4 and 359 ms. These were the first updates after the pause, so they probably include elections.

A core with a cell takes about 100 bytes for each name more than five servers without one. The two figures come from different commits and guests, and the cause is not traced.
