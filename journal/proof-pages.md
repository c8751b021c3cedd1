# The cost of a proof

**Its cache of leaves is superseded by [N275](bugs/N275-cached-covering-record.md).**

**Problem.** On 120 machines a registry lookup took 1.48 times the peer datagrams of a plain one, against a target of 1.3, because about half of the
lookups read a page of the NSEC3 chain in another group. A fleet's registry lookups per CPU-second were to double against a6faf98, and had risen by a quarter at most.
[one-round-lookups.md](one-round-lookups.md#the-page-of-a-proof) has the first attempt.

## Which design can reach 1.3

`BenchmarkRegistryDatagrams` runs the production readers and ticks in virtual time, with 3,333 lookups a second for each server and no updates. The share of
lookups that read a page is an input. The cells are datagrams relative to a plain lookup. The model is optimistic: the second row corresponds to the measured 1.48.

| Design | Page reads per lookup | 40 servers | 120 | 600 |
| --- | --- | --- | --- | --- |
| No cache | 0.9 | 1.30 | 1.51 | 2.10 |
| Cached pages | 0.54 | 1.24 | 1.39 | 1.66 |
| Cached pages of twice the range (built; the share is an estimate for 4 to 8 M names) | 0.45 | 1.22 | 1.36 | 1.57 |
| The same, and a front end remembers the hints of 30,000 names | 0.45 | 1.21 | 1.35 | 1.55 |
| Each unsigned delegation stores its proof | 0.27 | 1.18 | 1.29 | 1.44 |
| A stripe lies in the shard of its page | 0.9, in the same group | 1.11 | 1.17 | 1.26 |
| No proofs | 0 | 1.11 | 1.17 | 1.23 |

- **A proof in each unsigned delegation** leaves the page reads of absent names, and so misses the target on 600 servers. It would also add about 260 bytes to each name,
  and each change of the chain would rewrite the ten or so delegations in an interval, which no index lists. Not built.
- **Placement by page** is the only design that meets the target at every size. The NSEC3 hash is public, so anyone could then compute any number of distinct names of one group.
  Combiners merge only reads of one key, so the whole fleet's capacity could be aimed at five servers. The kernel filter would also need SHA-1. Not built.
- **Remembered hints** save the relay's separate notice. The guess was 4% of the datagrams, and the model gave 1%. Not built.

## Deltas in pages

A larger page is read less often, but every read transfers all of it. Neighbors in the chain repeat most of their bytes: the key is the predecessor's next hash, and the
parameters, the types, the TTLs and most of the signature's header are equal. An entry of 157 bytes therefore becomes a delta of 94. A root now has four entries in place of two.
With 1 M names, a front end's cache holds the chain in 20 MiB, where it filled the limit of 32.

Records with other types stay whole, which costs about 9 bytes for each entry against a delta with its own bitmap, but lets a delta be three copies into its base. Two changes of the
chain share a page about a third more often (calculated), and each touches fewer pages. In a zone that far exceeds the cache, the gain in reads vanishes and a page read has
a quarter more bytes.

A front end also read the pages of its first 200 lookups in every second, however busy it was. It now does so only after a quiet second.

**What still reads a page.** A sixth of the benchmark's chain belongs to names that are no delegations. Their records are never served from the cache, because a resolver could deny a new
type by an old bitmap. That is 0.16 of the remaining 0.25 page reads per lookup below (calculated). A TTL of 0 would make them safe, but no resolver could then cache the answer.

## Denials in wire format

With AF_XDP, building the answer was 16% of a registry lookup, and most of that was the same work for every denial: finding, checking and encoding the SOA record and the
proofs about the anchor. Storing each stripe in wire format would not touch that part, and would enlarge every fragment by half ([stripe-format.md](stripe-format.md)).

A front end now cuts those records out of a response that the general encoder has built, and copies them into the next ones. A cover that lies near a shared record takes the
general path, so the template needs none of the rules by which proofs can contradict each other. It is discarded whenever one of its values is read again or expires.

| Measurement | Before | After |
| --- | --- | --- |
| `BenchmarkSignedDriver`, NXDOMAIN, ns | 2,432 / 2,356 / 2,869 | 1,090 / 1,242 / 1,154 |
| The same, referral without DS records | 1,877 / 1,845 / 2,099 | 1,647 / 1,605 / 1,572 |
| Share of `Answer` in the profile of 5 servers with AF_XDP, % | 16.0 | 10.7 / 10.7 / 10.8 |
| Share of the search of cached pages, which the deltas slow down, % | 4.4 | 5.8 / 5.6 / 5.8 |
| Share of `locateRootPage`, before and after the cache's index moved to huge pages, % | 4.8 / 4.9 | 3.8 / 3.9 |

Prefetching 768 bytes of a page in place of 576 gained nothing.

## Result in a fleet

40 servers shared 3 cores of a very busy machine, with 200,000 names and 8,000 verified lookups in flight. Each figure is the mean of four alternating loads of 2 s.

| Build | Lookups per CPU-second | Times a6faf98 | Quorum reads per lookup | Peer datagrams per lookup |
| --- | --- | --- | --- | --- |
| a6faf98 | 21,900 / 18,300 / 22,000 | 1 | 2.42 / 2.45 / 2.42 | 0.61 / 0.61 / 0.56 |
| Before these changes | 28,100 / 28,800 / 29,400 | 1.29 / 1.58 / 1.34 | 1.70 / 1.59 / 1.59 | 0.40 / 0.37 / 0.36 |
| After, with the other commits of that hour | 34,900 / 33,100 / 31,700 | 1.60 / 1.81 / 1.44 | 1.47 / 1.48 / 1.44 | 0.31 / 0.28 / 0.30 |

An earlier series of single loads of 5 s gave 1.57 / 1.28 / 1.90 before and 1.86 / 1.67 / 1.46 after. In it, a registry lookup took 1.24 / 1.61 / 1.65 times the datagrams
of a plain one. **Both targets are missed.** Before the changes the kernel had 34% of the time, and no function of ours over 4%. The leading ones wait for memory, because 13 processes share each core's cache.
