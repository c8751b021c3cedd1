# Members of cells that return

**Problem.** At full size the fleet held for 90 s with two domains paused, and collapsed when they resumed ([the run](return-at-full-size.md)). Three causes lay in the
stream of values: [N561](bugs/N561-backlog-starves-quorum.md), [N562](bugs/N562-empty-buffer-discards-shards.md) and [N563](bugs/N563-fill-and-backlog.md).

## Two windows

One window of 2 MiB served all members of a server, and those that lacked most took it first.

| Option | Result |
| --- | --- |
| A second window of the same size for the other members | The tester's prototype. It lowered the lag from 10 s to 2.2 s on links of 8 Mbit/s, because the backlog still filled the link's queue. |
| Strict priority | Rejected by reading. An import always fills the quorums' window, so the other two members of every group would leave the buffer. |
| Classes by a threshold of the lag | Rejected by reading. A backlog just below the threshold has the old effect. |
| A window that follows the quorums' | Chosen. |

The spare members may have three quarters of what the quorums have in flight. In one queue that is also the ratio of their rates, and five current members need two thirds.
So a link that carries five members carries the recovery, and all five keep up with an import. They get up to 400 KiB more, which falls in inverse proportion to the link's queue.
The quorums' window is 1,200 KiB, so that the sum during an import is unchanged.

A member that is filled reports the newest index, but answers nothing. Counting it would have made two serving members spare, so its reports now say that it fills.

| `TestBacklogOfReturnedMembersDelaysNoQuorum`: 18 cells, 15 MB/s, 30 s of backlog, virtual time | f74660f3 | Now |
| --- | --- | --- |
| Longest lag of a quorum | 682 ms | 82 ms |
| Longest wait for the link, which each invalidation shares | 681 ms | 81 ms |
| Time until the returned members are current | 17.3 s | 17.9 s |

## Partial fills

A member below its leader's buffer cleared its table. That happened after a minute of absence, and to any member that lagged when a leader with an empty buffer took over.

| Option | Why not, or why |
| --- | --- |
| Ask the other home members for their buffers | It covers only the empty buffer, and the bytes come from the core once for each cell. |
| Forbid transfers to a member with a short buffer | It misses elections and restarts. |
| Longer buffers | Ten minutes need 640 MB on each server of the core, and the backlog still comes from the core. |
| Scan for newer values, and list all other keys to find the deleted ones | It needs no history, but moves 12 bytes for each key of the shard. With an empty buffer that is 7.6 GB from the core in the run above (calculated). |
| Sums of bins to find the deleted keys | A scan may visit a key twice while the source changes, and only tables of the core have common bins. |
| Scan for newer values, and keep a list of deletions | Chosen. One mechanism covers both bugs, and its bytes follow what was missed. |

The list takes 24 bytes for each deletion, and at most 3 bytes for each key. It need not come from the source of the scan, so a fill first asks any trusted server for it. The first version gave up after one timeout, and a tester saw it clear tables on saturated cores. It now waits 5 s for a silent server, once for all shards ([N751](bugs/N751-each-shard-waits-for-a-dead-server.md)).
A foreign cell is never a source, because a digest would cost the core more than the changes do.

**The member keeps serving.** Its view stays at the index at which it was exact, so no invalidation ends, and it is like any member that lags. The first version served the newer records
under that old view. That is safe for the read rule, but the simulator rejected it within 30 seeds, because other code assumes that no version exceeds its reply's index. Such a key is now pending.
The simulator's comparison with the core skips these replies, which carry no record, and only while the member fills.

Below format 5 a member still clears its table, because a server of the earlier release rejects a payload with the new request.
