# Import and export

## Problem

40 million names must load in linear time and bounded memory whatever the record order, with errors by
line, at twice Knot's load rate on 32 cores. All figures here are single runs on 4 vCPUs of a machine
whose load average was 20 to 800, so CPU time and profile shares are more reliable than wall time.

## Reading the file

- **Own lexer, library for rare types.** miekg/dns parses one stream on one goroutine, gives no line for a
  record that is valid but conflicts with another, and has traps (`$GENERATE` ignores `$TTL`, a last record
  without data is accepted). Only the data of uncommon types goes through it, and it is the oracle in
  tests. Its speed was not measured.
- **Chunks.** One goroutine copies lines and interprets only directives and parentheses. At a cut it looks
  backward for the last owner and TTL, so any entry boundary will do. `FuzzRead` compares one chunk with many.
- **Hash partition, not external sort.** A sort ends in a serial merge. 1,024 buckets are independent. Their
  weakness is one huge subtree (`co.tld`), which lands in one bucket: such a bucket is scanned, the subtree
  becomes a split point, and the bucket is partitioned again.

`zone check`: 10 M names in 6.3 s and 134 MiB, 40 M in 22.1 s and 188 MiB. Knot loads 10 M in 104 s.

## Storing

The first import of 2 M names failed after 53 s: the servers were CPU-bound, loads waited longer than
request IDs are retained, and were answered as expired. Almost half of the profile was Pebble's flushes and
compactions, and 14% its skip list. CPU seconds of all five servers, and the share of flush plus compaction:

| Variant | 2 M names | 10 M names |
| --- | --- | --- |
| Keys in random order | 125 | |
| Ascending keys in each shard (a third spill pass) | 81, 38% | 482, 41% |
| Ascending, tables cut at shard boundaries (`SpanPolicyFunc`) | 91, 36% | 464, 39% |
| **Ascending, `L0CompactionThreshold` 32 in place of 8** | 94, 24% | 406, 38% |
| Ascending, both | 85, 24% | 369, 35% |

The guess that cutting tables at shard boundaries would turn compactions into moves was wrong: alone it
gained nothing. With the higher threshold it saves a further 9% but leaves 558 files for 600 MB, and a file
and a sync for each shard in every flush, so it was left out. The 2 M totals of the last three rows are
dominated by noise. The threshold did not slow the export (25 s of server CPU against 27); its cost to a
restart after sustained updates was not measured.

What remains for 10 M names: 39% in the shard loop (half of it cache misses in the table; every record is
put twice, as a full copy and as a fragment) and 38% in Pebble. On 4 cores the import runs at 0.9x Knot's
rate while writing five durable copies. The loop alone takes 32 s a server, so five servers with enough
cores are projected at no more than 3x. That was not measured. Writing fragments directly when all five
members are up would remove the second put and about half of the bytes flushed.

## A load is never repeated after an unknown outcome

A load looks idempotent, but a delayed first copy can be applied after the zone is served and overwrite an
acknowledged update. The importer abandons the zone ID and loads again from its spool under a new one.

## Export

10 M names in 18 to 24 s, 4 to 6 times Knot's load rate. In the command, merging and verifying fragments takes
44% of the CPU time and formatting 28%. The SOA record must come first but may be in any page of its shard:
the catalog's cached copy is used when its version is the same before and after the pins, and otherwise the
snapshot is scanned for it.
