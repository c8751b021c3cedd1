# Four mechanisms that might cost more than they give

**Problem.** The design review suspected that transaction leases, the page cache, narrow zones and the ranking of competing rebuilds gain nothing
with a core and cells. None had been measured there. Each was therefore run with and without a patch that disables it, alternately.

The real processes were a core of 5 and a cell of 5, which shared 3 cores of a busy machine with the clients.

## Transaction leases: kept, as cached locks

64 clients registered new names for 4 s, all with the same prerequisite, through the five front ends of the core.

| Shards | Longest gap that acquires a lock | Updates/s with it | Without it |
| --- | --- | --- | --- |
| 10 | **100 ms** | 3,959 / 3,492 / 3,246 | 1,752 / 1,775 / 1,698 |
| 120 | **100 ms** | 1,337 / 1,205 / 1,250 | 1,440 / 1,478 / 1,321 |
| 10 | 50 ms | 2,850 / 3,336 / 3,055 | 1,686 / 1,641 / 1,468 |
| 120 | 50 ms | 1,185 / 1,082 / 1,147 | 1,346 / 1,296 / 1,177 |
| 10 | 25 ms | 2,666 / 2,336 / 2,840 | 1,291 / 1,309 / 1,481 |
| 120 | 25 ms | 917 / 985 / 1,162 | 1,006 / 1,026 / 1,197 |

The mechanism doubles the rate of a small core. With 120 shards, each pair of a front end and a shard saw two updates a second, about as many as in
a core of 60 at 20,000. [transactions](transactions.md) had assumed that no lock is acquired then. In fact a fifth of the updates used one, too few to pay for it,
which cost 5 to 18%. A gap of 50 ms loses as much. One of 25 ms loses 3 to 9%, but three scenarios then acquire no lock, and so test nothing.
The gap therefore stays. The load of the host differed between the pairs of rows.

## The page cache: kept

The cell answered 5,000 signed lookups a second for 4 s in a zone of 30,000 names, 30% of them for absent names.

| Chain | Figure | With the cache | Without it |
| --- | --- | --- | --- |
| NSEC | p50, ms | 1.38 / 1.79 / 1.47 | 2.18 / 2.30 / 2.18 |
| NSEC | Lookups per CPU-second | 4,728 / 6,452 / 6,452 | 5,479 / 5,525 / 5,952 |
| NSEC3 | p50, ms | 0.93 / 0.88 / 0.94 | 0.86 / 0.91 / 0.94 |
| NSEC3 | Lookups per CPU-second | 5,780 / 8,811 / 6,369 | 8,889 / 6,897 / 6,173 |

The first run of each row with the cache directly followed the import. An imported NSEC3 chain has almost no interior pages, so the review is right about it.
An NSEC chain is one tree, and without the cache each of its levels costs a round trip. The cache shares its code with the leaders' value cache.

## The ranking of competing rebuilds: kept

In the simulator, a core with a cell evacuated one member over a slow link, and then lost a second member of that group. The table has the virtual time
until the second was restored, for three seeds. The group has only three members meanwhile, and cells do not change that, because only the core stores durably.

| Second restoration | With the ranking, s | Without it, s |
| --- | --- | --- |
| Rebuild of an empty disk | 1.0 / 0.8 / 1.0 | 67.5 / 68.9 / 67.7 |
| Evacuation | 5.2 / 5.2 / 5.2 | 71.8 / 71.8 / 71.7 |

## Narrow zones: no longer created

A cluster with narrow zones refuses cells, so they can gain nothing there. They gave five servers without cells [a third more updates](narrow-zones.md),
and so does a cluster with 10 shards, which can grow to 50 servers. The inventory key is gone.

That removes little code. Stored narrow zones need their key function, its copy in the kernel filter, and the rebuild that widens them. Their three
process tests now start from a cluster that 2f04df9 has created.
