# The bytes and the CPU time of a lookup in a cell

**The problem.** At full size a registry lookup in a cell of 30 took 40 µs, 0.93 packets and 874 bytes. At an MTU of 1,500 the responses of one tick often exceeded a datagram,
and the machines that decide p99 pay most for packets. Nearly every lookup reads a page, since [N275](bugs/N275-cached-covering-record.md) ended the cache of leaves.

## The limit

| Resource | Least, for 2.1 quorum reads | How it was counted |
| --- | --- | --- |
| Datagrams | 0.7 at 6,170 lookups a second | One for each of 17 peers in each tick of about 4 ms |
| Peer bytes | About 240, if no value had to move | 5.9 remote requests of 16 bytes and replies of 9, and 140 bytes of headers in each datagram |
| CPU time | About 12 µs in the kernel | The share of receiving and sending queries, responses and those datagrams in a profile from the machines, which is a third |

The rest of that profile is flat. Reading the tables, the state of the reads and building the answer have about a tenth each, and wait mostly for memory.
**Wake-ups were the wrong guess:** a loop wakes once for 23 lookups, and the scheduler has 4% to 6% of the time.

## Options

| Option | Verdict |
| --- | --- |
| A read names its cached version, and a member that holds it sends no fragment. | Built. The read still asks three members under the same rule, so it needs no lease. The hint of a cached value also starts the read of sibling glue at once. |
| Items omit the generation, zone, epoch and catalog version of their predecessor. | Built, as wire version 3. It saves 8 bytes for each fragment read (calculated). |
| Two entries for each root in place of four. | Built. Four had been chosen for the cache of leaves. An insertion into the chain rewrites 2 pages in place of 1.5 (calculated). |
| One entry for each root. | 20 bytes better, for 3 pages in each insertion. Not kept. |
| A member cuts the entry out of the page. | It holds only a fragment. Whole pages would take three times their memory. |

Bytes on the loopback device for one lookup, with its query and response, in a cell of 10 with 1 M names. Each is the middle of three loads of one cluster.

| Before | With the first two options | And two entries | Or one entry |
| --- | --- | --- | --- |
| 1,507 | 1,123 | 1,055 | 1,034 |

## Result

A cell of 30 on 12 idle cores, with 1 M names, an MTU of 1,500 and no updates. The two builds alternated, and the later one has other commits of that hour too.

| Lookups/s for each server | Build | CPU time, µs | Datagrams | Bytes, with the query and response |
| --- | --- | --- | --- | --- |
| 6,170 | Before | 44.5 / 41.4 / 41.5 | 1.00 / 1.00 / 1.01 | 1,580 / 1,599 / 1,582 |
| 6,170 | After | 44.0 / 39.5 / 37.7 | 0.71 / 0.72 / 0.72 | 1,140 / 1,130 / 1,130 |
| 3,700 | Before | 47.6 / 42.1 / 41.8 | 1.31 / 1.32 / 1.33 | 1,607 / 1,612 / 1,610 |
| 3,700 | After | 46.5 / 41.2 / 38.7 | 1.09 / 1.11 / 1.10 | 1,152 / 1,153 / 1,149 |

The query and the response have about 700 of those bytes, which leaves 890 before and 435 after for the peers. Two fifths of the reads confirmed a cached value. That share falls with the size of the zone, and is 0 for uniform names. The datagrams are now at their limit, so only a longer tick
saves more. The CPU time is about three times its limit, and the gain in it is within the spread of the runs.
