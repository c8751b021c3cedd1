# The ticks that a lookup in a cell waits for

**The problem.** A cell of 30 with two domains paused had a p99 of 22 to 35 ms against a target of 15. A shorter tick meets that with 45% more packets, which the fleet's machines cannot afford.

## The count

A tick T is 3.4 ms, plus twice the loop's lateness. The ticks of different servers have unrelated phases. The waits are calculated means.

| Wait | Before | After | Datagrams that it saves |
| --- | --- | --- | --- |
| The query, for its server's tick | T/2 | T/2 | Requests share them. |
| The requests, for the last of about four members' ticks | 0.8 T | 0.8 T | Responses share those of requests. |
| The responses, for the server's next tick | Up to T, and mostly T/2 or more | T/6 | None |
| A second round, for sibling glue without a cached hint | T or 2 T | The same | As the first |
| A pending key: the request to its relay, and the relay's tick | 1.5 T | 1.5 T | As the first |
| The relay's read in the core, for the tick after that in which its own table has shown the key as pending | T | 0 | None |
| The same, for the next batch to that home group | 2 T | 2 T with 18 cells, 0 with up to 5 | The core's, in proportion to the cells |
| The result, for the relay's tick and then the front end's | 1.5 T | 1.2 T | The first half |

## Options

| Option | Verdict |
| --- | --- |
| **Read the peer port every millisecond, and send only at the ticks.** | Chosen. A wake-up costs about 20 µs. A loop that wakes late polls less, so a starved one does not. |
| **Serve the local reads before the timers.** | Chosen. It also replaces the special order after a stall. |
| **Space the batches to the core by the number of cells.** | Chosen, but only for a near core, because a distant one would use up the budget of reads on popular keys. It changes nothing at full size. |
| Respond at once, and send requests every 2 T. | The same packets. One round takes as long on average, and two take 4.6 T at p99 in place of 3.3 T (calculated). |
| Align the ticks of a cell. | Every response would wait a whole T in place of 0.8 T (calculated). |
| Send relayed requests and results at once. | Up to a fifth more packets at the fleet's share of pending reads (calculated). |
| The member that is the relay starts on a pending key without being asked. | One T less for the keys that the front end does not yet know as pending. Not built. |

## Each change alone

The polls, in a cell of 10 with two domains paused and its tick set to 3.4 ms, with 30,000 lookups a second and no updates, on 4 cores. The variants alternated, with two loads of each cluster.

| Polls | p50, ms | p99, ms | CPU time, µs |
| --- | --- | --- | --- |
| Without | 6.7 / 6.7 / 6.8 / 6.7 | 12.0 / 11.3 / 12.8 / 11.5 | 27 / 26 / 28 / 26 |
| With | 5.8 / 5.6 / 5.8 / 5.6 | 10.5 / 10.2 / 11.0 / 10.2 | 33 / 29 / 32 / 28 |

In the model of a cell of 30 with a round trip of 2 ms, they lower p50 from 9.7 to 8.1 ms and p99 from 18.1 to 16.3 ms, with 0.84 datagrams a lookup in both.

## Result

A cell of 30 with two domains paused, 33,000 lookups and 300 updates a second, on 4 cores that it shared with the generator. That rate suffices for the whole tick.
The first, third and last second had a p99 of 35 to 410 ms with both builds, probably because the benchmark then reads the servers' metrics, so the table has the median second. The builds alternated.

| Build | p50, ms | p99 of the median second, ms | CPU time with the core and the updates, µs |
| --- | --- | --- | --- |
| Before | 11.8 / 10.2 / 9.5 | 33 / 24 / 20 | 90 / 89 / 83 |
| After all three changes | 8.4 / 7.6 / 8.4 | 22 / 23 / 27 | 92 / 87 / 92 |

The polls alone ran at 111,000 lookups a second on 32 cores, for 6 s. In the one round in which the host withheld little CPU time, p50 fell from 8.7 to 6.8 ms and p99 from 21.5 to 18.9 ms with 1,000 updates a second, and the CPU time
rose from 50 to 60 µs. Without updates, p99 was 13.3 ms at 38 µs. In the two other rounds the guest waited 65 to 236 s for its host, and p99 was 40 to 590 ms with both builds.
The next section has later runs at that rate.

## One cell on 32 idle cores

These are three alternating runs of the [documented command](../docs/performance.md#under-attack). No lookup or update failed. **Two of the three runs miss the target of 15 ms,** by up to 1.1 ms.
The p50 alone is nearly half of the target. These runs did not measure where that time goes.

| Figure, ms | Commit 16420adb | Commit 0942ffab |
| --- | --- | --- |
| p50 | 9.7 / 9.5 / 9.0 | 6.8 / 6.8 / 7.0 |
| p99 | 21.0 / 20.5 / 18.9 | 15.9 / 14.6 / 16.1 |
| p99 of the worst second | 31.2 / 27.6 / 23.0 | 24.6 / 23.6 / 23.6 |
