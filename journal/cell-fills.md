# Fills and repairs in a cell

**Its order of sources is superseded by [fill-digests](fill-digests.md).**

**Problem.** At full size, two domains of every cell that restarted empty were not filled after 36 s, and p99 was 270 ms meanwhile
([cells-on-machines.md](cells-on-machines.md)). A repair dropped the member's whole table ([N318](bugs/N318-repairs-stop-a-cell-group.md)), and cells had no scrub.

## The roofline

A member has about 8 M keys. A machine with two servers passes about 30 MB/s before its latency suffers, and lookups take 11 MB/s of that.

| | Bytes for each key | For each machine | At 30 MB/s | CPU time of all servers for one member |
| --- | --- | --- | --- | --- |
| A copy from the same slot | 49 | 0.8 GB in, and as much out to other cells | 26 s one way, 52 s if both directions share the limit | 3 s |
| Decoding from three members | 179 | 2.9 GB | 95 s | 12 s |

These are projected from the benchmarks below. The network is the limit, so 36 s was too early for any design. What can change is who sends the bytes:
the three surviving members of a group carry all of its lookups.

## What each change gained

The benchmarks are in `kv/cellmember/fill_test.go`. They run the production members in virtual time, without TLS and sockets. CPU times are three alternating runs on a busy machine.

| Change | Before | After |
| --- | --- | --- |
| A page omits the kind, and the 5 bytes that a key shares with the previous one | 55 and 197 bytes for a copied and a decoded key | 49 and 179 |
| The scan decodes each entry once, buffers and the index are sized in advance, and cache misses overlap | Copy 848 / 1,098 / 862 ns, decode 3,342 / 4,069 / 2,543 ns | 618 / 369 / 358 ns, and 1,877 / 1,533 / 1,477 ns |
| The search waits for the other cells before it decodes. It took whichever answered first. | With 18 cells and jitter, a survivor sends 14.2 bytes for each of its keys, which is 12.8 in the new encoding | 9.8 |

## Pacing

The source used to return a pause for each page by its CPU time alone, and the pauses of concurrent fills overlapped. Neither side limited bytes.

| Signal | Result |
| --- | --- |
| The lateness of the source's lookups | Kept, and now added up over all receivers. It does not see a full link, and is 0 on a server without clients. |
| The time of a page beyond the shortest round trip and its own transmission | Chosen. It covers the queues of both machines. The request carries it, so the source limits all its receivers together. |

The rate falls in inverse proportion to that delay, down to 8 MB/s each way for a server at 4 ms. Busy hosts have such delays without any fill, so the floor decides there:
a copy of 0.4 GB takes 50 s, and decoding everything 180 s (calculated). A lower floor would endanger the 3 minutes for a restart of all cells.
With links of 15 MB/s, the model's refill takes 8.2 µs for each key, and took 7.4 µs without pacing.

## Repair and scrub

A fragment has no checksum of its own, so both ask the other members for the same keys, and decode. Reusing the fill's decoding scan was rejected: it uses three fixed sources,
so damage to different keys of two members would never let it end. The core's scrub reads its disk in key order, which a cell does not have.
A check instead decides each key by itself, with all replies. It asks the core only for what the group cannot decode.

## The memory guard

Every cell holds the same data, so all would run out of memory together. A member therefore reports the core's first two levels with each acknowledgement, and the leader refuses
imports and then growth. Dropping the member's shards instead would have sent the lookups of all cells to the core. The price is that one undersized cell stops growth until it is grown
or removed, and `status` names its servers. A refused write causes no report, so a member repeats its pressure, and the leader forgets it after 2 s.

## With real processes

All processes shared 3 cores of a busy machine, so these runs show CPU time and no network.

- Two domains of a cell of five restarted empty, with 600,000 signed names and 5,400 lookups a second (`bench attack --attack restart-empty --scope cells`, one run each).
  The cluster was healthy after 9.5 s before and 8.8 s afterwards, and p99 was 42 and 29 ms. Other changes of the read path are part of that difference.
- An import of 600,000 signed names took 13.1, 14.0 and 12.8 s without cells, and 25.7, 24.8 and 26.6 s with three active cells of five, none of whose members had to be filled again.
  In a further run the cells used 29 s of CPU time, and that of the core rose from 14 to 23 s, which is about 0.9 µs for each key and member.

At full size the core's links limit such an import instead: it sends every fragment and invalidation to 18 cells, about 270 GB, which takes 30 machines 300 s at 30 MB/s (calculated).
Only cells that pass values on to each other would shorten that. It is not built.
