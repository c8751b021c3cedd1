# The cost of many shards, and of a fleet's low rate

**Problem.** Five servers with 120 shards took as many updates as etcd, against a goal of three times as many. At a fleet's rate an update
was to cost a quarter of the CPU time of a6faf98. **Both goals are missed.**

All runs had the servers on 7 cores and the generator on an eighth, with 50,000 names and no secondary. Other work kept the machine busy, and an
unchanged build varied by 25%, so the counts are more reliable than the rates.

## What was built

A build counted the messages between members. With 120 shards and 512 updates in flight, a log entry holds 1.3 updates.

| Messages for each log entry | Before | After |
| --- | --- | --- |
| Appends | 4 | 4 |
| Appends that carry only a commit | 2.3 | 2.0 |
| Acknowledgements | 6.3 | 4.0 |
| Raft's heartbeats and their responses | 1.5 | 0.03 |
| Notices | 3.3 | 0.8 |
| Reports | 1.7 | 1.7 |

At a fleet's rate the total fell from 32 to 18. The number of packets did not change.

| Change, cumulative | Updates/s with 120 shards | CPU µs for each |
| --- | --- | --- |
| These fewer messages, which alone saved 2% of the CPU time | 17,000 / 16,900 / 16,000 | 318 / 312 / 331 |
| A log that knows its bounds and its last term; the applied index saved at every fourth tick | 17,500 / 17,300 / 18,200 | 304 / 308 / 288 |
| A yield before write requests, their replies and DNS responses are sent | 17,700 / 17,700 / 19,500 | 293 / 303 / 262 |

I expected 15% from the messages. But the cost is the first access to a shard's state after a wake-up, and a further message to the same shard is nearly free.
`MemoryStorage.FirstIndex`, which reads one entry, took 1.3% of all CPU time.

## What did not help

| Option | Result |
| --- | --- |
| No journal at all, which bounds the gain of using the log as the journal | 264 / 308 / 290 µs against 309 / 269 / 322. The log as the journal was not built. |
| A journal counter of 256 bytes | 14% fewer bytes, and the same CPU time |
| Writes wait up to 10 ms for the commit of the shard's last entry | 27% fewer entries, and the same rate |
| Writes wait for its acknowledgement | 45% fewer entries, and a rate 14% lower |
| No linger between flushes | The same rate. At 5,000 a second, with flushes in the receiving goroutine, the median fell by 44% for 22% more CPU time. |
| 1 or 4 threads, or a core for each server | No gain |
| Huge pages for the heap, `GOGC=25`, a write buffer of 1 MiB, profile-guided optimization | From 3% less to 6% more CPU time, beside an unchanged cluster on the same cores |
| Batches every 32 ms at a fleet's rate | 21% less CPU time, for a median of 22 ms in place of 13. Not chosen, because a transaction waits for several batches. |

## Where the time goes

These are µs for each update, summed over five servers, before the last two changes.

| Part | 120 shards | 10 shards |
| --- | --- | --- |
| Storage loop | 159 | 83 |
| The update's goroutine at the front end | 41 | 40 |
| Datagrams of clients and front ends | 38 | 32 |
| Syncs, and Pebble outside the loop | 28 | 23 |
| Go's scheduler | 23 | 23 |
| All | 324 | 229 |

The servers keep about five cores busy, so three times etcd's rate would need about 110 µs, which the parts outside the storage loop exceed by themselves. One log for all shards of a group would
reach the second column. The rest needs one loop that runs an update from its datagram to its response.

At a fleet's rate an update takes 34 context switches, and the same code runs about ten times as long as at capacity. System calls take 47%, and 9 wake-ups for each update are those
of Go's idle threads. The changes above saved 3% there, beside an unchanged cluster on the same cores. Only fewer rounds of replication would save much.
