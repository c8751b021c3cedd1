# Cells in the catalog, and updates through a cell

**Its fixed cell groups are superseded by [cell-changes](cell-changes.md).**

## The catalog

Eighteen cells and 1,200 shards have 21,600 cell groups. Stored one by one, at about 30 bytes each, they would add 650 KB to every snapshot (calculated).
A cell therefore stores only its disjoint groups, and the group of a shard follows from the shard's number. The test of that fleet bounds the cells' part at 24 KiB.

| Choice | Alternative | Why |
| --- | --- | --- |
| A group holds a range of shards. | The shard's number modulo the groups. | Home groups hold ranges too, so a leader sends to one or two groups of each cell, and not to all six. |
| A recovery stores one number for each shard, to which each cell adds its own. | A generation for each cell and shard. | A recovery of the whole core adds 1,200 entries and not 21,600. |
| Each State has the plans of all shards ready. | Computing a plan at each call. | Leaders ask at every tick. |

The first plan was to end the generations in the command that records a recovery. No such command exists: the controller records the new group later.
They now end in a command before the recovery, or in the new checkpoint if the metadata group is lost too. Safety rests on the stopped servers, since a member
that starts needs a fence. The command is not published, because a publication would wait for those servers.

## Updates

A cell could coordinate an update itself, as a gateway does. It would then need the TSIG secrets, and pay the distance to the core for each step of a transaction.
It forwards the signed message instead, and the core signs the response. The HTTP API still coordinates in the cell, with the server's certificate.

- **A paused server of the core** would fail a fifth of the updates for each domain. Sending a copy after a fixed delay would double the load of a core that is merely
  slow. The cell probes a silent server instead, and sends a copy only when the probe fails.
- **Two copies make most outcomes indefinite.** One can get NXRRSET while the other applies later. After a second copy, only NOERROR is passed on, and all else is SERVFAIL.
- **A copy can wait in a paused server** for longer than the update's 5 s. A relative timeout would start again there. Each response therefore carries the server's clock,
  from which the cell computes the earliest possible arrival time on that clock.
- **A forged signature** cannot be detected in the cell if the key is withheld. Such updates share 128 slots until the core has accepted one from the same address.

### When two domains of the core pause

`rehearse.sh` ran a core of 5 and a cell of 5 on 3 cores of a busy machine, with 3,200 updates of the signed registry mix in each of three steps.
Each update that took over 1.2 s was traced.

| Build | Updates without NOERROR in 2 s | Cause of most |
| --- | --- | --- |
| The first | 6, 14, 16 | The probe's timeout came from the first probe, which includes a handshake or the rest of a pause. It reached 3 s. |
| The shortest round trip sets the timeout. | 5, 5, 14 | The copy waited for the locks of the first one, whose timeout of 1 s and 16 rounds was 2 to 3 s. |
| Also, a blocker's wait counts elapsed time, and not only sleeps. Dropped. | 5, 15, 9 | The same. The guess was wrong. |
| A copy aborts each blocker that is older than 250 ms. | 7, 7, 3 | The first copy was applied, and its server paused before it responded. |

The last kind gets SERVFAIL. Its receipt could also be that of an identical earlier message, so NOERROR might acknowledge an update that was not applied.
A client of the paused server itself loses the same updates. The copies of a cell now share a nonce, whose hash with the MAC gets a second receipt.
A wider receipt would have changed the log, the disk and the catch-up. A part of the fingerprint would have let two messages collide.

The first detection took 500 ms, could choose the other paused domain for the copy, and probed a link for nearly every update that took over 100 ms.
A probe now follows a silence of twice the link's latency, and a copy goes out once that probe is 100 ms late, to a server that has answered since.
In `link_test.go`, with commits of 200 ms, 400 updates need 5 probes, the slowest takes 0.8 s across the pause, and a stall of all links sends no copy.
With real processes on 3 busy cores, two pauses of two core domains began during 1,950 updates. In three alternating runs the slowest took 1,376 ms, over 2 s and 1,606 ms before, and 770, 672 and 590 ms afterwards.

### Slow servers of the core

On 75 machines, a tenth of the core had half of its CPU time withheld. The link with the fewest pending updates gives a server that takes twice as long half of
the others' share. The cost of a link now also has the third power of its recent latency. In `TestASlowServerGetsFewUpdates`, such a server gets under 3% of the updates, and not 11%
(calculated for the first rule). Each forward is still one call over TLS. Batches would not help, since a link carries about 40 updates a second there, and 7 at full size.

## The set of names

In the same run, the cells fetched 3,743 filters (816 MB) within 9 s of a pause under overload, after 6,542 changes of member. Each change cost a new filter, because a cursor
is valid at one member. A cell server now takes only the additions from the next member, and closes the gap from its source's log when that returns.
The names of that gap are missing until then, or for 3 to 6 minutes, which lowers their priority during a flood.

## While the core is down

The design expected a longer life for the cached SOA record. That was not needed: a read of a pending apex fails over to a mirror like that of an unavailable one,
and a new serial changes only the primary. `TestCellValidatesWhileTheCoreIsPaused` holds the apex pending, and validates 600 answers of a server with empty caches.
The first such lookup of a worker took 1.0 s, the timeout of the pending read, and later ones start at the mirror.
