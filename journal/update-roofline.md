# The roofline of five servers, and why each has one storage loop

**Problem.** Five servers were to take twice etcd's rate of replacements, and three times the registry mix of 2f04df9. **Both targets are missed.**
[Earlier](update-cost.md) [entries](narrow-zones.md) list what was tried before.

## Results

The servers had 3 cores and the generator a fourth, with 120 shards, 200,000 names and 512 updates in flight. The rows ran alternately, on a machine with a load average of up to 320.
The replacements ran under the profiler. One run at a load average of about 50, with 50,000 names and no profiler, gave 16,900 against etcd's 16,400.

| Workload | Peer | This build | Ratio | CPU µs for each |
| --- | --- | --- | --- | --- |
| Replacements against etcd 3.7.5 | 11,800 / 10,100 / 10,000 | 9,400 / 8,900 / 7,200 | 0.8 / 0.9 / 0.7 | 293 / 314 / 373 |
| Registry mix against 2f04df9 | 5,100 / 2,800 / 3,500 | 7,500 / 5,100 / 5,500 | 1.5 / 1.8 / 1.6 | 382 / 565 / 520 |

## The roofline

On 8 idle cores, twice etcd's rate is 48,000 a second. That allows 167 µs of CPU time for an update if no core is ever idle, and 10.7 ms of latency with 512 in flight.

- **CPU time.** The lowest costs measured are 161 and 162 µs, with a narrow zone and 4,096 in flight, and on 3 saturated cores. The storage loops take 51%, the update's goroutine 14%, and the kernel 16% in all. No function has over 4%.
  An update allocates about 300 objects and 36 KB, and half of the objects are inside the Raft library.
- **Latency.** An update waits for about 8.5 passes of storage loops. With 128 in flight a pass took 1.3 ms: 0.7 ms before the leader, 5.9 ms to the commit, and 3.2 ms until three members had applied.
  The disk took only 0.7 ms of that. Shorter passes cost CPU time, because each has its own packets and sync.

The target needs both limits at once, so it needs a cheaper protocol, and not faster code.

## Bounds of further changes

Two or three clusters ran at the same time on the same 4 cores, which cancels the noise of the host to about 2% and 5%. The figures are CPU time for each update.

| Change | Effect | Verdict |
| --- | --- | --- |
| No journal at all | −18% and −21% | The largest single part. An earlier run had missed it in the noise. It is spread over every copy of the bytes. Using the log as the journal is the next design to try. |
| No log in Pebble at all | −4% | Not built |
| One unacknowledged entry in a shard | −9%, and the same rate | Dropped |
| One uncommitted entry in a shard | −4%, and the same rate | Dropped |
| `GOGC=400`, a journal counter of 256 bytes, no log line | Within the noise | Dropped |
| No copy in `Table.Put`, no decoding to classify a request, a reused buffer for entries, a search of shard IDs in place of replicas, no queue for messages that need no sync | −2.5% together, in each of three runs | Kept. Each is too small to measure alone. |

Seven variants of the loop alternated every 300 ms within one run: no linger, a linger only above 0.6 ms, a yield in its place, a linger that a finished sync ends, and four threads with and without it.
With 128 in flight all were within 5% of the present loop. With 512 the noise was 15%.

## Several storage loops

**They were not built, because the loop is not the limit at either target.**

- The five loops take 51% to 53% of the servers' CPU time, with 512 and with 4,096 in flight. They could be saturated only with 9.5 cores or more, and the comparison with etcd has 8.
- A [core of 60](../docs/performance.md#updates) took 100,000 updates a second for 0.51 ms each. That is 0.85 cores for a whole server, so at that share its loop is under half busy.

A second loop would also split the batches, and so add packets and syncs. It would help only five servers with more than two cores each, beyond about 35,000 updates a second (projected).
