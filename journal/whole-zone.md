# Whole-zone work on all cores

**Problem.** Import, first signing, renewal, backup and restore each had a stage on one goroutine, and renewal ran wholly on the key maintainer's server,
which scanned the zone again for each million due names. All figures are single runs of `benchmarks/whole_zone.sh` with the registry workload, on five
servers that share one disk and have the 120 shards of a core of 60.

## Limits

These are CPU times for one name, from profiles of 1 M names on 4 cores. A name has 0.26 signatures.

| Operation | Work | Least time for 16 M names on 32 cores |
| --- | --- | --- |
| Check | 2.4 µs to parse and encode | 1.2 s |
| Import | Also 1.5 µs in the command, and 2.2 µs on each of five members without compactions | 7.5 s of CPU time |
| Its writes | The log entry and the fragment, each in Pebble's log and in a table: 320 bytes on each member, or 230 with compressed entries | 18 GB, which is 16 to 35 s on the measured disks |
| First signing | An import, a scan of 2 µs, a second compilation, and ECDSA at 26,000 signatures a second and core | 16 s of CPU time, and the writes |
| Renewal | The scan, ECDSA, and a write of each signed value with its journal record | About 12 s of CPU time |

## What each change gains

| Change | Gain |
| --- | --- |
| Renewal in steps on the members, from the scanned values and without reads | 1 M names on 4 cores: 27.7 to 12.3 s, and 75 to 38 CPU-s |
| One external sort for the load, the chain and the pages; concurrent input of the compiler; runs of plain lines | Nothing on 4 busy cores. The main goroutine of a signing takes 0.4 µs a name in place of 2.1, and the chain no longer takes 50 bytes of memory a name. |
| Independent DEFLATE blocks in a backup | 1 M names on 4 cores: backup 3.1 to 2.3 s, and restore 16.4 to 12.3 s with the row above |
| Compressed log entries of a load | 3 M names: 6.8 to 4.8 GB written |
| One file for each flush | None by itself: 6.6 and 6.8 GB |
| With it, no compaction during a burst | 3 M names: 6.8 to 5.4 GB, or 4.8 to 3.2 GB with compression |
| The last three together | 16 M names on 32 cores: 38 to 19 GB during the import, **but 40.2 s before and 41.5 s after.** Compactions follow for at least 15 s. |
| Reduction on several threads for any number of shards, and all threads but one without lookups | 16 M names: import 41.5 to 26.8 s, and signing 68 to 58 s, on another machine of the same type |

## Beside 2f04df9

This is one run of each build with 16 M names, on one machine with 32 cores. Each operation started 12 s after the last, while compactions still ran.

| Operation | 2f04df9 | Now | Target | Written by the servers, GiB |
| --- | --- | --- | --- | --- |
| Import | 51.2 s | 26.8 s | Three times faster: **missed,** at 1.9 | 39 and 17 |
| First signing | 123.3 s | 57.7 s | Three times faster: **missed,** at 2.1 | 67 and 33 |
| Renewal of 4.1 M signatures | Stopped after 50 s and 291,000 | 63.8 s | Five times faster: 11 times at that average rate, which is a projection | 27 until then, and 43 |

The import spends 3 s on the file and 24 s on the load, at 700 to 870 MiB/s and half of the cores. The signing spends 7 s on the scan, 14 s on signatures and
compilation at up to 80% of the cores, and 36 s on the load, in whose second half the machine waits for the disk. Both targets need fewer writes for each name.

## Lookups beside it

On 32 cores with 1 M names, and 100,000 lookups a second from the same cores, no lookup failed. This run preceded the parallel reduction. Restore did not finish within the run's timeout.

| Work | Seconds | p99 of the median second, ms | Of the worst second |
| --- | --- | --- | --- |
| None | 10 | 4.9 | 6.1 |
| First signing, which includes a load | 22 | 4.9 | 50 |
| Renewal | 24 | 6.0 | 20 |
| Backup, which is an export | 7 | 6.3 | 8.1 |

The median second stays within twice the usual value, and single seconds do not. The work ran near its lowest rate, at a fifth of its speed or less.
Only the lookups of the core slow it down: a cell holds a load back when its stream lags, but reports no lateness.

## What failed

- **A cluster without lookups slowed its own background work.** The sequencer's 120 reads every 50 ms made the read loops tick, and a ticking loop reported
  its lateness. Once loads and signing obeyed that signal, the chain of 16 M names was signed on 3 of 32 cores, and the command took about 107 s, against 68 in a later run.
  A loop now reports only under a sustained rate.
- **I took the disk for the limit of the import,** because the machine waited for it in 15% of the time. Half the bytes gave no gain. The storage loop was
  reducing every full copy itself: its threshold for parallel work applied to one shard, and 120 shards never reached it.

## Not built

- **Signing, export and restore on the members.** The command still handles every record, and its temporary files grow with the zone. First signing moves each
  name to the shard of its hash, so members would have to shuffle them. They would also have to sign with keys that the catalog does not list yet, which signers refuse.
- **Loads of ready fragments,** which Pebble would ingest as tables. That would write 55 bytes a name in place of 230, but bypasses the log that cells and catch-ups follow.
- **A limit on renewal by the age of the last serial.** After 1 M names, the servers stayed busy for 8 s.
- The last scan of a rollover, which reads one serial, still runs on the maintainer's server.
