# Leaders follow the paths to the cells

## Problem

Resignation and demotion measure only the home group. A server of the core whose path to a cell was cut or slow therefore kept its roles (N595, N596). As the leader of a data shard it committed
nothing, or got a healthy cell revoked and never activated it again. As the revoker it never heard the cell return. The death of the same server did less harm.

## Options

| Option | Why not, or result |
| --- | --- |
| A leader resigns when its gates are overdue. | It cannot tell its own fault from the cell's, so each cut-off cell would cause elections in every shard. Nothing keeps the preferred leader from returning. A leader without an active generation has no gate. Not built. |
| The revoker tells the leader that it is at fault. | It fails when the revoker has the broken path, and for cells without leases. Not built. |
| Followers report the members' broadcasts. | A member broadcasts only while it waits, and a broadcast shows neither the other direction nor a delay. Not built. |
| Every member measures its round trips, and compares them with its partners'. | Chosen. One rule covers data shards, shard 0, cuts in either direction, delays, and cells without leases. |

## The mechanism

- The probe is an empty invalidation of shard 0, which a cell's server of format 4 already answers. It uses the connection of the real invalidations, and their reports replace it. The reports to the partners are
  a CBOR field that format 4 ignores. Neither needs `cluster upgrade`.
- A path is *overtaken* while two partners have got a quorum's answers to messages that were sent after this server's unanswered probe. It is *late* once that also holds for messages that were sent half a second
  after the overtaking. Comparing round trips directly would not do: when a cell dies or returns, the servers notice at different times, and all shards would move to the last or first two.
- A verdict lasts 10 s, and the preferred leader then needs its usual 10 s. Shards move only toward fewer late groups, so they cannot circle. If leading itself makes a path late, all members become late,
  nothing moves any more, and the group is revoked as before.
- The verdict takes 1 to 1.8 s, and a revoker that hears nothing revokes after 1.1 s. A server therefore defers its complaint about an overtaken path, for at most 2 s in 12 s. A cell that is silent for all is not deferred.
- The transfer does not use `canTransfer`. A new leader without a path never applies its first entry, a membership change cannot commit, and restarted members do not serve.
- A first version measured all the time. The simulator requires an idle cluster to be quiet, so idle servers now measure only while one of them waits for an answer, or the revoker does not hear a group.
  That wait is 2.5 s. With half a second, the probes of a distant cell kept causing the next round (seed 5016 at that time).

## Measured

Each case ran in a fresh cluster of real processes, with a core of five, one to three leased cells of five, about 90 updates a second, and a fault of 25 s. Slow means 700 ms in each direction. No update failed, no server of a cell
failed `/readyz`, and no group was revoked in any of the 42 cases.

| Path | Faults | Cases | Slowest update |
| --- | --- | --- | --- |
| The revoker or another leader, to one cell or to all | cut, slow | 20 | 1.2 to 2.5 s |
| The revoker or another leader, to one cell | cut in one direction | 6 | 1.3 to 2.0 s |
| Two servers of the core | cut, slow | 6 | 0.1 to 0.3 s |
| A server of the core and one of a cell | cut, slow | 4 | 0.1 to 0.3 s |
| Two cells, or two servers of one cell | cut, slow | 6 | 0.1 to 0.3 s |

With f74660f3, a cut between a leader and one of two cells failed 12 updates, and withdrew that cell until the end.

## Cost

A busy server sends each partner four reports a second, of about 20 bytes for each cell group. It probes a cell's server at most four times a second, and only if no report has come from it. The probes of one server are limited to 1,000 a second,
which concerns the metadata group of a large fleet. These figures are calculated.

A cell can steer the leaderships of a group to two of its members, by answering only those.
