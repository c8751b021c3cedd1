# The table in RAM

**Problem.** 300 bytes per name over five servers leaves about 50 per table entry. A Go map needs more for
the key and slice header alone, and the collector doubles it. A table of 4 M keys must grow without stalling readers.

## Options

| Design | Verdict |
| --- | --- |
| One arena with size-class free lists | Not built. Reduction frees 86-byte entries and allocates 42-byte ones, so nothing is reused. |
| One arena with compaction | Not built. Reducing an import would move each fragment about 20 times. |
| Dense slabs per size class, swap with last | Not built. No garbage, but it needs a second allocator for chunks and a third for large values. |
| **Two arenas (full copies; fragments), incremental sliding compaction** | Chosen. The first empties by itself; the second is append-only during an import. |

An entry has 12 key bytes and varints for the zone, version and length. The index has 64-byte buckets of 10
cells (8-bit tag, 40-bit location), and is rehashed 8 buckets per write. Memory is mapped, grown with
`mremap`, and returned with `MADV_DONTNEED`.

## Measured

| What | Result |
| --- | --- |
| 4 M keys with 22-byte fragments, after load and reduction (`BenchmarkLoadAndReduce`) | 46.8 bytes per key |
| The 2 M name benchmark zone | 78 MB per server, 39 bytes per name |
| All five servers, PSS, after a restart and lookups | 256 bytes per name |
| The same in the processes that took the import | 355: about 29 MB each stayed in malloc arenas, outside the table. import.md has the fix. |
| Longest critical section of 256 writes at 4 M keys | 7 to 9 ms on a busy machine. Timing each write showed none at the end of a resize or a remap; the slow ones (up to 4 ms) fell at arbitrary points. |

## Huge pages

`MADV_HUGEPAGE` on a whole arena would waste on average 1 MiB in each of 20 arenas: 10 bytes per name.
`MADV_COLLAPSE` on each extent once it is full wastes nothing. That left the 1.6 MB indexes on small pages.
Rounding them up costs 4 MB per server and cut the table's prefetch time from 5.7% to 4.3% of a saturated server's CPU.

## Prefetching

A random read costs 533 ns, nearly all in two cache misses. Prefetching the buckets of 32 requests, then
their entries, cut `BenchmarkLane` (a whole quorum read, all members on one core, uniform keys) from
2.28 / 2.58 / 2.72 to 1.69 / 1.80 / 2.06 us.
