# Windows from the measured rate, and paused servers

**The problem.** The congestion window moved only when a quorum completed, so a fleet that completed none kept thousands of reads in flight ([W5](bugs/W5-signed-zone-on-600-servers.md)).
Once the fleet model ran the production read loop, it showed that a cell collapses in the same way, and stays so after the overload.

## Limited links, in the model

Each server gets 3,000 registry lookups a second. Its link then drops to a share of the datagrams that it had used, and has a queue of 300 ms.
The cells give the correct answers of the fifth second, in percent of the load. Each row includes those above it.

| Change | 50 servers; links 50% | 30% | 15% | Cell of 30; 50% | 30% | 15% |
| --- | --- | --- | --- | --- | --- | --- |
| None | 29 | 18 | 0 | 90 | 0 | 0 |
| The size follows the completed reads, and a read that waits in a queue is a sample. | 32 | 47 | 15 | 85 | 21 | 7 |
| Each group of the core has a window, and the tick follows the queueing delay without a cap. | 86 | 64 | 26 | 86 | 71 | 15 |
| A cell sends no hedge while responses arrive only to earlier requests, and unsent reads count. | 88 | 63 | 25 | 87 | 58 | 15 |

The model folds its names into 16,384 keys, so the cell's cache of values had too many hits in these runs. With a cache of 128 KiB, the cell's last row is 97, 50 and 13.
A second after the links are restored, p99 is 17 to 24 ms in every case. The last row halved the hedges of a cell's first two seconds, and gained no answers.
Those two seconds are still nearly lost at 15% and 30%, because the queues overflow before any read is 300 ms old.

- **The size.** The old rule subtracted a share for each late quorum. The new one divides the reads that completed during a round by its duration. That is the rate,
  even if most reads are lost, and all late rounds of one queue give the same size.
- **A queue is not a failure.** An overdue read counts only while responses arrive, and all are to earlier requests. A dead group therefore closes no window, and its names still fail over to their mirrors.
- **One window for the core was not enough.** With a share for each group, the fast groups kept admitting names whose pages lay in the one saturated group, which is the 32% above.
  Windows for groups alone are not enough either: 120 of them at their minimum allow 1,920 reads.
- **[N264](bugs/N264-late-group-sheds-other-groups.md)** does not return, because a group keeps its share of the common window, and an idle window opens after a second.

## Paused servers, in the model

A tenth of the servers is paused for 20 ms in every 30. That is too short for a timeout, and one fast response reset the estimate of the round trip, so nothing avoided them.
The cells are p99 at the others in ms, before the pauses and in their second and third second.

| Rule | 40 servers | The same, all with random stalls | Cell of 30 |
| --- | --- | --- | --- |
| None | 15; 44, 40 | 22; 56, 54 | 18; 18, 18 |
| An estimate that rises fast and falls slowly is part of the cost. | 15; 16, 16 | 22; 32, 30 | 18; 18, 18 |
| **It only chooses among members that are otherwise healthy.** | 15; 19, 16 | 21; 30, 32 | 18; 18, 18 |

As a part of the cost, it ranked a member that an attack had just left beside one under attack, and reads took 3.8 requests. Applied to the relays of hot groups,
it sent their reads to other domains, and p99 doubled when those failed.

## 40 processes on 4 idle cores

The load comes from 2,048 resolvers with a Zipf distribution. The cells give the answers of seconds 3 to 7, in percent of the capacity that the same cluster showed just before.
That capacity varied from 85,000 to 125,000 a second, and the answers of an overload varied much less, so the percentages are rough.

| Build | Twice the capacity | Three times | Ten times | Seconds after a spike until 99% are in time |
| --- | --- | --- | --- | --- |
| The old window | 81 / 109 / 98 | | 58 / 63 / 70 | |
| The new windows | 91 / 100 / 90 | | 63 / 91 / 51 | |
| The same, in a second series | | 100 / 81 / 78 | 58 / 36 / 35 | 4 / 5 / 5 |
| With the sampling below | | 93 / 78 / 82 | 53 / 42 / 56 | 4 / 3 / 4 |

**The windows gain nothing here,** because the processes lack CPU time, and the queue is that of their own sockets. At ten times the capacity they read half of the queries only to drop them for their age.
The [socket filter](socket-filter.md) sampled few networks, because it ignored the refusals of a window, and needed 16 refusals within 100 ms. It now counts both over successive ticks,
and drops 27% to 28% of that load instead of 2% to 3%. The goal of 80% at ten times is missed: it needs a drop that costs 2% of a lookup.

**The spike** is twice the capacity for 3 s, between periods at 70%, from clients that repeat a query four times, 400 ms apart, at any server. A server cannot tell a repetition from a new query.
In a fluid model, a fleet that answers its full capacity throughout needs 2.8 s to recover, so the goal of 1 s cannot be met by admission.

**Paused processes.** Four of 40 servers on 14 idle cores were stopped for 20 ms in every 30, at 72,000 lookups a second. p99 at the others went from 9.2 / 9.7 / 17.4 ms to 11.0 / 10.2 / 12.3.
At 2f04df9 it went from 11.8 / 20.5 / 18.4 to 13.1 / 22.0 / 13.1, so that build meets the goal too: with ticks this short, a pause of 20 ms is a timeout.
