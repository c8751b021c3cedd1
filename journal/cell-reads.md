# Reads in a cell

**The problem.** A cell answers only keys that are not pending. With the benchmark's popular updates about a tenth of the lookups meet a pending key,
and the core may be 300 ms away or down.

## Two halves of one Reader

The hedge delay, the health of the five domains, the congestion window and the relay policy are each one value in a `Reader`. A core at 100 ms would raise the
cell's hedge delay fiftyfold, and a failed domain of the cell says nothing about the core's domain of the same number. A Reader in a cell therefore holds a second Reader for the
cell's groups. A flag on every route was the alternative, and would have touched each of those estimators.

The halves share the sequence and each shard's stable history. With separate histories, the old version of a pending key, read in the core, would not be known
to have held when the lookup began, and the answer would take a second round trip to the core. A recovery can reuse indexes, so the history belongs to one epoch of
the home group, and a relay in a cell responds with that epoch and not with the generation.

## Deferred lookups

| Option | Why not |
| --- | --- |
| Move the read to the core. | A key that is pending for 20 ms then costs the whole distance, and fails while the core is down. |
| Keep each read, and repeat it in the cell until the core answers. | At 300 ms that is 25 repetitions for each of a tenth of the lookups (calculated). |
| Go to the core at the first pending reply. | One lagging member would send three fifths of its group's reads there. |
| **Defer the lookups by key.** | Chosen. |

Each read gets a number when it is sent, and a deferred lookup keeps the number of its own read. Any read of the key with at least that number was sent after the lookup
arrived, and may answer it: the paced read in the core, the repeated read in the cell, or the read of a later lookup. The first pending reply goes to the core only for a key that
is deferred already. The read of a silent group goes on beside the core's, because discarding late replies would turn an overloaded cell into a failed one.

In virtual time, 240 lookups of a pending key within 240 ms cause at most 24 reads in the core, and a group without a quorum at most 4,400 in a second (`cell_test.go`).

## The core's rules

They are now `coreread.Replies.Decide`, a function of the replies that returns done, write back, read again or ask all, and asserts its invariants.
Write-backs in flight and stable indexes remain in `quorumread`, because they span several reads.
