# Digests of fills, and their sources

**Problem.** Cells filled each other only inside a trust group, so each trust group copied everything from the core. At full size the first fill took 173 to 227 s, and a refill of
two domains under load had not ended after 90 s. It decoded from the three members that carried all lookups.

## The digest

A fill has no snapshot, and the tables of the core and of a cell have different orders.

| Option | Result |
| --- | --- |
| A running sum in every table | An unkeyed sum can be forged, and a key that all cells use is known to the forger. A lattice hash would add about 1 µs to every write (estimated). |
| A hash for each key, from the core | The key and the hash are a third of the record. |
| One scan of the core's table | It blocks the storage loop for 400,000 keys, or needs state for each receiver and a hook in every write. |
| **A sum for each range of key hashes, at whatever index the core has** | Chosen. The core keeps no state, and each reply is about 50 bytes for 256 KiB of records. |

The receiver draws a SipHash key for each fill, and sums the records in 4,096 bins as it stores them. It subtracts what the stream overwrites, and adds back those overwritten after
the index of a reply. The core has no locked markers, so it sends the records of those keys. Nothing else that the source says is used: its catalog floor is ignored, its index only delays
the digest, and its bytes and time are bounded by the size of the core's table. The home member in the same slot must run, because only it has the same fragments. A purge during the fill
causes a false mismatch, which costs one more fill from a trusted source.

The simulator fails a mismatch without a purge or a corruption. That found one bug in 1,500 seeds: a fill that had stored pages of a trusted source, lost it, and went on with a foreign one.
A run of 100,000 found [two false mismatches](bugs/N530-false-digest-mismatch.md).

## Where the time went

`BenchmarkFleetFill` runs the production members of one group of the core and of 18 cells in virtual time, with links of 15 MB/s. Its times are projected to 8 M keys for each member,
for which one link needs 26 s. Each three cells trust each other. The model is pessimistic: it gives 442 s for the old code, which took about 200 s on machines with trust groups of six.

| Cumulative change | All cells, idle | Bytes from the core for each key | Two domains, under load | Bytes from each survivor for each key |
| --- | --- | --- | --- | --- |
| Before | 442 s | 508 | 113 s | 50 |
| Digests, no pacing while idle, and a copy from the core in place of decoding from the last three members | 83 s | 220 | 116 s | 0.004 |
| A member copies only its share of shards from the core at once | 58 s | 104 | 85 s | 0.1 |
| The same without any trust group (785 s and 148 s before) | 57 s | 103 | 85 s | 0.4 |
| The same with pacing while idle | 89 s | 96 | | |

The pacer was blamed, but the copies from the core cost more. Under load the floor of 8 MB/s allows 49 s. The rest is the first copy of each shard, and sources that several receivers choose at once.
This has not run on many machines.

With real processes on 4 shared cores, three cells of five had 1.2 M names and 3,000 lookups a second (`bench attack --attack restart-empty --scope cells`, one run each):

| Restart | Healthy after, before | Afterwards | Bytes from the core, before | Afterwards |
| --- | --- | --- | --- | --- |
| Two domains of every cell | 9.1 s | 4.3 s | 0 | 95 MB |
| Two whole cells | 3.9 s | 6.4 s | 388 MB | 0 |

The second row is the price: a near and idle core is a faster source than a cell that serves lookups. The lookups' p99 was 49 ms in that run, and 16 ms before.
