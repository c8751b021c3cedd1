# The journal's keys during an outage

**Problem.** While members are down, a group drops no tombstone. Each journal record had a new key, so memory grew with the number of updates.

| Option | Verdict |
| --- | --- |
| Use the Raft log as the journal | Not built. It would also gain up to 1.25 in rate. But the log is truncated without regard to readers, and catch-up, rebuilds and moves do not copy it. |
| Drop the journal's tombstones early | Not built. A returning member would keep the deleted records for good. |
| A ring whose free keys the leader finds by reading them | Not built. Reduced values need a fetch, and a recovery from old disks would leave stale records in it. |
| **A ring of 1,024 keys whose start is in the counter** | Built. One value decides where a record goes, and a trim is an idempotent operation on it. A backlog overflows to the old keys. |

With 2 of 5 servers down and 1,000 updates of two names a second among 2,000 names, one survivor had these records (one run each):

| Seconds | 12 | 24 | 36 | 48 | 60 |
| --- | --- | --- | --- | --- | --- |
| a6faf98 | 31,627 | 61,348 | 91,202 | 121,252 | 151,154 |
| Reused keys of journals and transactions | 10,770 | 14,737 | 16,066 | 16,937 | 17,591 |

The segments of a zone's history still get new keys, a few a second in the whole cluster.

A signed zone of 5,000 names ran for 200 s with 2 of 5 servers paused, on overloaded cores, with a history limit of 4 MiB (one run each):

| Updates offered | Figure of one survivor | 40 s | 100 s | 140 s | 180 s |
| --- | --- | --- | --- | --- | --- |
| 1,000 a second, of two existing names | Records | 24,347 | 28,759 | 29,435 | 29,720 |
| | Resident memory, MiB | 239 | 262 | 267 | 272 |
| | Disk, MiB | 69 | 168 | 179 | 180 |
| 3,000 a second of the registry's, of which a quarter create a name | Records | 56,438 | 111,667 | 149,379 | 186,625 |
| | Resident memory, MiB | 341 | 390 | 398 | 413 |
| | Disk, MiB | 133 | 308 | 196 | 194 |

The registry's updates leave 0.31 records each, mostly the tombstones of names that were created and deleted again. Both clusters had
reduced everything 4 s after the two servers resumed.

## A backlog between distant sites

5 MB/s of changes with 40 ms between five sites, measured with `benchmarks/seriallag` for 15 s. Each row is one run on a busy machine, and includes those above.

| Change | Median delay until the serial |
| --- | --- |
| None | 13.7 s |
| Read batches of 4 MiB, no second read of the counters, and the trim beside the round | 6.6 s |
| Segments are written 16 MiB at a time | 4.7 s |
| 192 instead of 32 stream requests to each server | 2.4 s, and no longer rising |

I first blamed the batches of the reader, but the limit of stream requests below them allowed only 8 MB/s. Reading the next round during the
publication of the last was not built: by counting round trips, it lowers the longest delay by a tenth and the mean not at all.
