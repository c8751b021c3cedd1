# CPU cost of a lookup

**Goal.** At least Knot's lookups per CPU-second on 5 saturated servers, and 0.9 times with 2 down.

**Method.** 2 M names, Zipf 1.0, `bench run --outstanding 3000` for 3 s, alternating with Knot 3.2.6 (3 workers,
about 75% busy: the generator had only 3 cores). Each server has one thread on its own core. The machine was
shared and rates drifted by 25%, so small changes were judged by their share of a `perf` profile.

## Steps

| Change | Effect alone |
| --- | --- |
| First cluster, with table prefetching | 59 to 71 k against Knot's 78 to 86 k. User space was 46% of the time. |
| Per-lookup state in one block of memory, prefetched per batch | User space 46% to 34%; 80 to 94 k against 83 to 103 k. The cost was cache misses on the front end's own state, which the kernel's packet work evicts between a request and its reply. |
| Huge pages for indexes | 1.5% of the time. |
| Linger 2 ms and 256 reads in place of 1 ms and 128 | Peer sends 4.2% to 3.6% of the time, and lower closed-loop throughput. Rejected. |
| Segmentation offload for responses (in `dnsserver`) | About 91 k to 125 k. It helps only clients that reuse a source port, as the generator does. |

Wrong guess: that decoding would matter. Parity decoding, AES-GCM and checksums together are about 2%, so a batch
reads from the same members even though most values then need parity.

## Result

Ratios to the adjacent Knot run, three runs each.

| Case | With response segmentation | Without it |
| --- | --- | --- |
| Healthy, Zipf | 1.31 / 1.32 / 1.43 | 0.96 / 0.97 / 0.98 |
| Healthy, uniform | 1.32 / 1.36 / 1.36 | not measured |
| 2 of 5 paused, Zipf | 1.23 / 1.27 / 1.49 | 0.95 / 0.96 / 0.97 |

Without segmentation, 46% of the time is the kernel sending responses, as it is for Knot. The rest of the profile is flat.

With 4 threads per server on the same 5 cores, the rate per CPU-second was 23% lower than with one.

At 1,000 lookups/s the median is 0.4 to 0.6 ms (Knot: 0.24). p99 was 0.66, 0.80 and 0.85 ms in three runs, and
2.8 to 8.7 ms in eight others on the shared machine; the cause of those was not isolated. Such a lookup costs about
400 us of CPU, nearly all in four process wake-ups.

One run of 70 s at that rate had a p99 of 1.76 ms, and 0.6 to 12.5 ms per second. The slow seconds showed no extra server CPU time, and most showed time stolen by the host.

## Sibling glue and large stripes

**Method.** 5 servers sharing 2 cores, 1,024 lookups outstanding. Rates varied by 15% between runs, so a single change was
judged by `perf` samples per 100 kernel samples, in 3 or 4 alternating runs. A whole profile is about 200 on that scale.

| Change | Zone | Samples before; after | Share of the time saved |
| --- | --- | --- | --- |
| Prefetch table entries after their locks are released | sibling | prefetching 16 to 19; 6 to 7 | 4% |
| Prefetch a table's mean entry size, not 48 bytes | large | `memmove` 19 to 21; 12 to 14 | 2% |
| Copy a value only if its lookup continues | large | `memmove` 12 to 14; 7 to 9 | 2% |
| Keep a second stripe in the lookup's slot | sibling | `frontend` 11 to 13; 7 to 9 | 2% |
| Skip the pass for in-domain glue; lower-case 8 bytes at once | sibling | `zone` 20 to 21; 16 to 17 | 2% |
| Rejected: prefetch the stored fragments before decoding | large | `memmove` 9 to 11; 8 to 9, and prefetching rises by as much | none |
| Rejected: profile-guided optimization | sibling | user space 100 to 112; 96 to 106 | 2%, for a binary profile in the repository that becomes outdated |

**Result.** Lookups per CPU-second relative to Knot, from `DURATION=2s benchmarks/knot.sh` on 4 cores, three runs. The
later build also has a few unrelated commits.

| `NAMES`, `ZONE_FLAGS` | Zipf, before | Zipf, after | Uniform, before | Uniform, after |
| --- | --- | --- | --- | --- |
| 200,000, `--delegations 100 --sibling-glue 100` | 0.51, 0.65, 0.56 | 0.61, 0.72, 0.94 | 0.58, 0.57, 0.61 | 0.62, 0.66, 0.70 |
| 20,000, `--delegations 0 --large 100` | 0.63, 0.62, 0.79 | 0.72, 0.77, 0.84 | 0.64, 0.65, 0.63 | 0.68, 0.73, 0.70 |
| 200,000, none | 0.94, 0.91, 0.82 | 0.81, 1.05, 0.91 | 1.08, 0.88, 0.90 | 1.03, 0.99, 0.95 |

In 12 alternating runs of 1 s, the median rate rose from 52 k to 60 k with sibling glue, and from 65 k to 70 k with large
stripes. The last row is below the 1.3 above, which had a core per server and 10 times the names.

**Both gaps remain,** and the profiles are flat.

- Sibling glue is a second quorum read, which cannot start before the first has named the server: 4.8 fragment reads per
  lookup in place of 2.5. Knot follows a pointer. A window of 4,096 raised the median only from 63 k to 65 k.
- A stripe of 200 records is about 2 KB, and every lookup transfers, decrypts and verifies all of it: 6 lookups per peer
  datagram in place of 24. Reading a part needs checksums per part and an index in the stripe format; that is not built.

## One name updated continuously

The same cluster, 200,000 names, 30,000 lookups/s for 3 s, three runs, before the changes above. Every lookup and update
succeeded, and no answer was wrong. The 2 cores were nearly saturated in every row.

| 1,000 updates/s go to | Lookup p99, ms | Update p99, ms | Write-backs per 100 lookups |
| --- | --- | --- | --- |
| (no updates) | 2.3, 2.7, 1.9 | | 0 |
| Many names | 28, 22, 19 | 117, 82, 66 | 0.6 to 0.8 |
| The most popular name (`--update-pattern hot-name`) | 17, 11, 9 | 49, 37, 32 | 4.0 to 4.5 |
| That name, with 83% of the lookups (`--zipf 3 --nonexistent 0`) | 16, 16, 11 | 39, 36, 25 | 10 to 13 |

One busy name costs less than the same updates spread over many, and no read had to be repeated. Nothing was changed.
