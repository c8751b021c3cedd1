# The protocol of cells

**Problem.** On 600 servers with two domains paused, 45% of the lookups failed, although the machines were 28% idle
([full-size.md](full-size.md)). Every lookup waited for the slowest tenth of the fleet. A prototype with cells of 30 had a p99 of 51 to 63 ms.

**Decision.** A core with disks, and cells that each hold the whole data set striped 3+2 in RAM. [docs/cells.md](../docs/cells.md) has the rules.
This file records where the code differs from the first design, and why.

## A lock without a new value reaches cells unchanged

The design sent a lock with a new value as a marker, and any other lock as its visible value, under the index of its entry. The second part has a counterexample:

1. Name `a` has version 10. A transaction takes a shared lock on it in entry 20.
2. A cell returns the visible value with version 20. The API shows that version to a client.
3. The core returns the lock, which `RemoveIdleLock` resolves to version 10. The version has gone backwards, which breaks promise 2.

With the same record as the core, a read in a cell is the same linearizable register, and the front end needs no change for transactions or the stable index.

The first version sent the locks with a new value unchanged too, on the guess that their bytes hardly matter. That was wrong: such a lock holds the old and the new
NSEC3 page, and each member received about 500 bytes for an average registry update, which would have been 15 MB/s for each server of the core with 18 cells.
They are now markers. A fill from the core still copies the fragment of such a lock, which is harmless: three of them decode to the lock, and one marker makes the key pending.

## No gap is acknowledged

The design let a member acknowledge across a gap in its invalidations, and then answer nothing until its values had passed the gap. With two members
down, each lost message would then send a whole shard to the core for a round trip. Here a member reports the contiguous range that it has, and the leader
counts it only if it reaches back to the commit index. A member that has missed an entry is simply not one of its three holders. That meets the rule's purpose with no pause.

## The fence has no nonce in the log

The leader notes the next index when it receives a new nonce, proposes an empty entry if no write comes, and announces the fence only once that entry is
stable in its own term. That proves what a logged nonce would, and one entry fences any number of members. A first idea was to tell the member the
position, and let it wait until it had passed it. That is wrong: a later leader's entry passes the position of a deposed one.

## The gate never waits for values

A first draft slowed imports by holding their commit while a cell lagged. That deadlocks a new leader: an entry of an earlier term becomes stable only with
the end of the log, and the end of the log would wait for that entry's values. The leader holds back the proposals of large writes instead.

## The leader sends each member its fragments

The advice was to send a value once to each group, and let a member pass the fragments on. That halves the bytes between sites (calculated: a fragment of a
delegation is about as large as its key and version). It needs the choice and the replacement of that member, exactly when members fail. Direct fragments
share their packets with the invalidations, and the leader codes them once for all cells. At full size, a server of the core moves 15 MB/s in all, Raft included.

An import invalidates each key by an 8-byte digest, and not its whole zone. A load into a served zone therefore sends no other name to the core, at about a sixth more bytes (calculated).

## A fill scans RAM, without a pin

Pages from a pin are in key order, but come from the disk of the core. A cell has no disk, so fills inside a cell would have needed a second mechanism.
A scan of the RAM table serves both. It needs no snapshot, because the member follows the stream from a base, and takes from the scan only versions at or below that base.
Tables differ in their order, so a decoding fill scans one source, and asks two more for the keys of each page.

The core alone cannot fill 18 cells quickly, because it would send the data set 18 times. A member therefore asks the other cells first, and each cell takes its shards in another order.
[The runs on machines](cells-on-machines.md#what-failed) found that a filled table needs its own hash seed, and that a leader needs one window for the values of all members.

## Members activate their generation

No command or controller activates a cell. The leader compares its log with its catalog, and activates a group once three members have reported. The log holds the
catalog version of each change, so a leader with an older catalog cannot bring a generation back. The same path serves `init`, a recovery, and later changes of the cells.
