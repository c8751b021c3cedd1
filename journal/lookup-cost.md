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
