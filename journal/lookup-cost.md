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

## The registry workload, with and without AF_XDP

**Method.** `benchmarks/lookup-cost.sh`, 1 M names. The machine was so busy that one build gave 34 k to 88 k lookups per CPU-second within three
minutes. Each step was therefore judged by its `perf` samples per 100 kernel samples, with AF_XDP, in one run of each build. A whole profile was 390 on that scale.

| Change | Samples before; after | Share of the time saved |
| --- | --- | --- |
| The answerer keeps the hashes of anchors, searches the chain once for the stripe's name, and skips suffixes whose length no compression target has | `zone` 66; 51, and SHA-1 5; under 3 | 4% |
| A batch prefetches its cached pages in two stages | `query` 36; 23, and prefetching 10; 15 with the next row | 2% |
| The rate limit's buckets are prefetched before the answer is built | `listener` 15; 8 | 1% |
| The table compares the tags of a bucket in two words | `ramtable` 18; 17 | under 1% |
| Fragments under 64 bytes are decoded in one pass | `BenchmarkDecodeFromParity` 155 to 252 ns; 89 to 112 ns | under 1% |
| The signature of a proof repeats its owner; the UDP checksum adds 32 bytes at once | not measured alone | |

On an idle machine, in three alternating runs with Zipf's law, these steps and the other commits of that hour changed the thousands of lookups per CPU-second as follows.
The others include the hints and the split of providers' stripes.

| Workload | Sockets, before | After | AF_XDP, before | After |
| --- | --- | --- | --- | --- |
| Plain | 86 / 97 / 73 | 88 / 72 / 83 | 107 / 124 / 117 | 144 / 119 / 134 |
| Registry | 45 / 45 / 48 | 61 / 53 / 60 | 58 / 54 / 56 | 72 / 77 / 71 |

At 1,000 registry lookups/s, p99 was 1.9 / 1.5 / 1.7 ms before and 1.8 / 1.4 / 2.2 ms after.

**Tried, and not kept.**

| Idea | Result |
| --- | --- |
| One read state for each batch, with promotion of a read that is late or disagrees | No gain in the rate; see [batched-reads.md](batched-reads.md). |
| Answers stored in wire format | Not built. All of `zone` is 3.4% of a plain lookup on sockets, and 15% of a registry lookup with AF_XDP. Signatures and chain records are copied already. The rest is the choice of records and the check that proofs from different instants agree, which a stored answer needs too. Every fragment would also grow. The shared records of denials were [later kept in wire format](proof-pages.md#denials-in-wire-format). |
| Profile-guided optimization, again | The kernel's share was 30.6% and 30.2%, against 29.5%, 31.4% and 29.3% without it. |
| The DF flag on responses, so that the kernel chooses no IP ID | Not built. `__ip_select_ident` is 3% on sockets, but a path with a small MTU would lose responses. |

The profile is now flat. Its largest user-space entries are prefetching (4%) and copying (3%), and no other has 2%.

**Wrong guesses about the benchmark.** Knot lost nine tenths of the window in its default socket buffers, so the generator enlarges them. Waking the client's
interrupt thread cost Knot 13% of its time, so the client polls. A copied data directory is a rolled-back disk to a server, which then refuses to serve.
This kernel also runs a tracing program in each UDP send, which takes 8% of both servers' time on sockets, and so favors AF_XDP.

**In a fleet,** 40 servers on 6 cores answered 29 / 30 / 33 k registry lookups per CPU-second at saturation, against 28 / 24 / 26 k for a6faf98, with 0.3 peer datagrams each in place of 0.4. The kernel has 40% of the time, half of it for the
responses to clients, and the rest is as flat as above.

**A fault that the benchmark found.** With AF_XDP the servers dropped or truncated up to 0.25% of the queries, although 99.5% of the lookups took under 5 ms.
The frames were divided among the 32 queues that a veth device allocates, and not the one that it uses. A burst then filled a third of the ring, which
admission takes for an overload. With the whole ring, two runs lost no query. The figures above precede this fix. With Zipf's law, the ratios to Knot were
1.81 / 1.58 / 1.96 (plain) and 1.20 / 1.39 / 1.17 (registry) before it on an idle machine, and 2.18 / 2.22 / 1.95 and 1.88 / 1.78 / 1.54 after it on a busy one.
The fix was not measured alone on one machine.

## Five servers against Knot, with cells in the code

`lookup-cost.sh` ran with 500,000 names and a Zipf distribution on idle cores, and the two builds alternated. Knot answered 55,000 to 71,000 registry lookups per CPU-second.

| Build | On sockets, thousands per CPU-second | Times Knot's rate | With AF_XDP | Times Knot's rate |
| --- | --- | --- | --- | --- |
| 2f04df9 | 63 / 62 / 63 | 0.88 / 1.05 / 1.09 | 89 / 88 / 82 | 1.25 / 1.49 / 1.42 |
| With cells | 63 / 55 / 48 | 0.91 / 0.90 / 0.87 | 86 / 82 / 67 | 1.24 / 1.33 / 1.21 |

**The goals of 1.3 and 2 are missed,** and the later build is slower. Relative to the kernel's samples, a profile gives the routing of reads about 4% more of the time than before:
the choice between cell and core, the windows of the groups and the estimate for paused servers. The rest of the difference was not traced. The [cached values](cell-lookup-cost.md) apply only in cells.

## The difference from 2f04df9, and the roofline

**Method.** `lookup-cost.sh` with 300,000 names, and five servers on only three cores. One build gave 46,000 to 55,000 lookups per CPU-second, and later 56,000 to 74,000, so the rates
rank nothing below a tenth. The builds were compared by their `perf` samples per 100 samples of the kernel, without its idle loop, in alternating runs. A whole profile is about 340.

| Build | Samples in `quorumread` and `coreread` | In all of user space |
| --- | --- | --- |
| 2f04df9 | 29.5 / 29.7 | 233 / 237 |
| With cells | 34.7 / 37.3 | 232 / 250 |
| The reads of one flush share their choice of members | 33.1 / 31.6 / 30.7 / 32.3 / 32.7 | 247 / 237 / 244 / 246 / 248 |
| And profile-guided optimization | Inlining moves them | 228 / 235 / 233 |

The only difference that exceeds the spread is the routing of reads, with 2% of the time: the ranking of members, the windows and the test for a cell. Sharing the choice removes over half of it.
Peer datagrams, wake-ups, the members' work and the answers cost the same. The totals still differ by 2% to 3%, which is not traced.

**The roofline.** The kernel has 29% of the time, and Knot answered 1.6 to 1.8 times as many lookups in these runs. With no user space at all, the servers would reach about twice Knot's rate on sockets.
For 1.3 times, user space would have to fall to a fifth, or by half at the ratio of 0.9 that five idle cores give (calculated). It has no part above a seventh of its time: the reads' state, the tables, the answer and the driver each have about that. The loop allocates nothing, and
the scheduler has 1%. **The goals of 1.3 and 2 remain missed,** and two quorum reads of three fragments each for one lookup are what stands in the way.

| Tried, and not kept | Result |
| --- | --- |
| Profile-guided optimization, a third time | 4% of the time. A build with an empty cache takes 3.9 CPU-minutes for each variant, and shares nothing with the tests. |
| Prefetch twice the mean size of an entry, for the pages | `memmove` 17.6; 17.3, and the prefetching rises by more. |
