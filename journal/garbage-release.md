# The release of an import's garbage

**Problem.** Lookups allocate nothing, so the Go runtime keeps the garbage of an import for minutes. The first rule in `daemon/memory.go` released it
once a process allocated nothing. A server that took updates never met that condition.

**Decision.** A process keeps the heap that it would fill in 20 s at its present rate of allocation, and releases the rest. Pebble's write buffers are
checked every 2 s.

**Method.** 5 servers, 1 M plain names, PSS summed over the servers, three alternating runs. Knot has 370 bytes per name.

| Bytes per name | Before | After |
| --- | --- | --- |
| Under lookups, 10 s after the import | 1,521 / 1,472 / 1,265 | 366 / 369 / 378 |
| With 200 updates/s, after 20 s | 1,490 | 520 to 650 |

## The registry workload

Five servers held 574 bytes per name at rest and 1,338 under lookups, against Knot's 807. A heap profile showed two causes. Both changes together gave 856 in the next run.

| Cause | Change |
| --- | --- |
| Each worker's page cache could reach 32 MiB on the Go heap, which doubled it, and its earlier logs stayed as garbage. | The logs are mapped, and the workers divide 32 MiB. A page of unchanged size is replaced where it is. |
| Every reused read and lookup kept the buffers of the largest value that it had seen (19 MiB), and dropped those of a provider's stripe (165 MiB of garbage in 25 s). | `bufferpool` lends them by size. |

## The collector's headroom under updates

At 200 updates/s a server allocates 4 MB a second, and the ballast let it collect 48 MB of garbage, which was 240 of the 600 bytes per name. The ballast exists because a
collection every second sets the p99. A process now lowers `GOGC` until a collection is due every 3 s, but never below the headroom that it would have without the
ballast. It raises the value after each collection too, so that a burst does not run on the small headroom for a whole interval.

| 1 M names, 200 updates/s | Before | After |
| --- | --- | --- |
| Plain zone, bytes per name | 615 | 481 / 458 / 467 |
| Registry zone, which also has [smaller pages](proof-pages.md#deltas-in-pages) now | 1,167 | 947 / 958 / 951 |
| p99 at 1,000 lookups/s, ms, with 200,000 names and both clusters side by side | 5.0 / 2.7 / 3.8 | 5.2 / 2.7 / 3.8 |

Knot's 376 and 807 are still missed at this size. A server's tables take about 47 MB of the 75 that the first figure allows, and its program, its live heap and Pebble's write buffers
can take the rest. With 4 M names the cluster is a fifth to a quarter below Knot. The profile also showed that hashing a name above 24 bytes allocated in every signed lookup. Fixing that
took the registry zone after saturating lookups from 803 / 818 / 811 to 745 / 761 / 746 bytes per name.

## Why a server of 40 grew from 39 to 63 MiB

With 1 M plain names and 200 updates/s, a server of a6faf98 had 48 MiB of anonymous memory, and the heap of the one inspected was 48 MiB, of which about 6 were live.
The rest was garbage in the collector's headroom, which fills at the rate of allocation. 6ad9bea had the same headroom, so the growth is probably a
higher rate; that commit was not run again. With the release above, the same run gave 37 MiB and a heap of 17.
