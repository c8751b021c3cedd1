# Few logs in a small cluster that can still grow

**Superseded by [unused-mechanisms](unused-mechanisms.md): no new cluster has narrow zones.**

**Problem.** `init` gives five servers 120 shards, so that they can grow to 600. A log entry then holds 1.3 updates, and the cluster took as many
updates as etcd ([update-cost](update-cost.md)). The goals were three times that rate, and a p99 of 25 ms at 20,000 a second.

## Options

| Option | Verdict |
| --- | --- |
| A default of 10 shards | Rejected. The cluster could never use more than 50 servers. |
| One Raft log for several shards, which an entry splits before their first move | Not built. Catch-up, rebuilds, the restore check and recovery would each need rules for a member that has missed the split. It would gain no more than the chosen option. |
| Replicate beside the Raft library while a group is steady | Not built. The library takes only 9% of the CPU time. |
| Send the standbys one append for each tick | Not built. Lookups of names that have just changed would often need a second round. |
| **Keep 120 shards, and let a zone use 10 of them until the fleet grows** | Built. Replication does not change. Growth uses the rebuild, which already gives a zone new keys while it takes updates. |

All keys of a zone come from one function and its copy in the kernel filter. A zone is narrow if its ID is below a bound in the catalog. The bound falls
once, to the ID that is being staged, so no zone ever changes its keys. A flag in the ID would need no bound, but would add 4 bytes to each record in RAM.

The price is one rebuild for each narrow zone when the fleet reaches 10 servers, so only the first 16 zones are narrow. A large fleet gains nothing.

## Results

**Both goals are missed.** The servers had 7 cores and the generator an eighth, on a machine with a load average of 80 to 330. The builds ran alternately.
These runs of 2 s, with 512 updates in flight, differ only in whether the zone is narrow.

| Zone | Updates/s in 120 shards | Narrow | CPU µs for each in 120 shards | Narrow |
| --- | --- | --- | --- | --- |
| 50,000 names | 15,400 / 15,700 / 15,700 | 20,300 / 22,100 / 21,100 | 311 / 292 / 291 | 224 / 210 / 217 |
| 2 million names, which exceed the value caches of a narrow zone | 12,300 / 12,900 / 14,100 | 16,800 / 18,700 / 18,300 | 430 / 412 / 385 | 278 / 250 / 255 |
| The registry's signed mix | 5,000 / 6,400 / 6,400 | 8,100 / 8,300 / 9,200 | 1,089 / 916 / 1,068 | 720 / 743 / 711 |

Beside the first row, a cluster with only 10 shards took 21,000 / 22,900 / 20,700, so the 110 empty shards cost little.

These runs of 4 s compare commit 4aeba2a with all changes, while Knot DNS followed as a secondary. Every result was verified.

| Load | Figure | etcd 3.7.5 | Before | After |
| --- | --- | --- | --- | --- |
| 512 in flight | Updates/s | 7,800 / 13,700 / 15,000 | 13,800 / 13,400 / 14,200 | 18,800 / 18,100 / 19,200 |
| 512 in flight | CPU µs | | 396 / 413 / 379 | 262 / 273 / 256 |
| 4,096 in flight | Updates/s | 15,000 / 13,800 / 20,300 | 28,600 / 30,600 / 30,700 | 34,500 / 36,200 / 35,400 |
| 4,096 in flight | CPU µs | | 225 / 210 / 210 | 169 / 161 / 166 |
| 20,000/s | p99, ms | | 217 / 229 / 167 | 155 / 143 / 81 |
| 10,000/s | p99, ms | | 81 / 79 / 60 | 77 / 58 / 36 |

A cluster with 300,000 names grew from 5 to 10 servers under 5,000 updates and 2,000 lookups a second (one run). The zone used all shards 41 s later.
No request failed and no answer was wrong. Updates paused for at most 1.9 s.

## Smaller changes

The machine was too noisy to time these, so the figures are shares of all CPU time in one profile before and one after.

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| The request IDs of an entry in one allocation without pointers | 1.2% | 0.8% | Kept |
| The sweep skips shards without a transaction | 1.0% | Under 0.6% | Kept |
| A flush skips idle replicas, also after a fetch or a query to the arbiter | | | Kept, but not measured alone |
| Reused goroutines for updates | 17.8% | 18.3% | Dropped |
| Reductions in key order, for Pebble's memtable | 2.8% | 2.8% | Dropped |

Against 21,100 updates/s, the medians of three runs were 20,300 without the linger, 19,600 with 2 ms, 19,600 when a finished sync ends the linger,
21,700 with `GOGC=300`, and 19,400 with three threads.

## What limits the rate

I suspected a serial part in the servers, because 2 of their 7 cores stay idle. A trace shows none: the storage loop runs for 45% of the time. An update passes
through a storage loop six times, each pass takes about 2 ms with its linger, and a sync takes another 2 ms. With 512 in flight, that latency sets the rate.
The servers use about 5 cores at 10,000 updates a second as at 20,000, so most of the cost is paid for each round of messages and not for each update.

System calls and interrupts took 27% before the change. After it the update's goroutine takes 18%, applying 9% and evaluating 7%. Running an update to completion without a
goroutine was not built. It would save a part of those 18%, and three times etcd needs fewer passes for each update as well.

The generator had a fault on one core: its two loops shared one Go processor, and each kept it while sleeping. With a processor for each, the p99 of the
lookups beside the updates fell from 24 to 12 ms (10 shards, one run each). One generator loop also cannot send more than about 36,000 updates a second.

## The test that was missing

The simulator missed the fault that eba554d repairs. A seeded test now reloads the log from the disk after each random
append, overwrite, truncation and reset, and compares it with a model. Without that repair it fails at the 19th operation of its first seed.

## Why it is off by default

It was the default for five servers at first. A [review](maintainer-review.md#narrow-zones-renewals-joint-updates-and-the-grid) then showed that the automatic rebuild ends the history for
`zone undo`, which no default may do unasked. A registry's fleet gains nothing from it either. The inventory key `narrow_zones` now turns it on.
