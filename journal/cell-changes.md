# Changing the members of cells

**Problem.** The inventory of `init` fixed the cells. A dead server left its group with four members until it was restarted, and a released cluster could get no cell.

## One list of generations, with stages

A cell stores ranges of shards, each with five servers, a generation and a stage: joining, serving, leaving or retired. A generation's number is unique in the cluster.
One conditional command replaces a cell's list, and checks only that no generation returns and that none is omitted before it is retired. The policy is in `ops/cellplan`,
outside the catalog, whose commands can never change.

| Option | Why not |
| --- | --- |
| Drop a generation at once, and let the leader deactivate it. | Nothing then shows when its servers may be stopped, and a lease cannot be revoked for a group that nobody lists. |
| A list of ended generations | It grows for ever. It cannot be pruned either: a new leader with an old commit index waits for the generation again. |
| **A generation that is no longer listed has ended.** | Chosen. It stays listed as retired until its deactivation has committed. |

One case needed more. A group is retired before it was ever activated, and a leader with an older catalog activates it afterwards. While a shard has a retired group, its leader
therefore logs the catalog's version, and the group is omitted only after that entry.

## Who takes the shards of a dead server

All other servers of its domain take a part. One substitute would double its load and memory, and fill at the rate of one machine. With six servers in a domain each gains a fifth.
The price is that a server is then in two groups.

The planned layout divides the shards into equal ranges for each domain, so that groups stay disjoint and a leader sends to few servers. Growing a domain from n to n+1 servers
then moves half of its shards, and not 1/(n+1). Those are copies between servers of one site, and growth is rare. A server takes planned shards only below its share,
so new servers that have not started change nothing.

## When a server is dead

| Rule | What it prevents |
| --- | --- |
| 3 s without a reply to the controller, **and** a failed probe by another server of the cell | With 1% loss on a long path, one of 540 servers would be silent for 3 s every few minutes (calculated). |
| 15 s without a reply suffice. | A server that only its neighbors reach gets no values. |
| More than half of the domain's other servers have replied for 2 s and are not flooded. | A paused or flooded domain would be copied onto its last server. |
| A server that was dead takes shards after 5 s, and twice as late after each further death. | In the test, a server that stalls every 23 s moves its shards 5 times, and 20 times without the rule. |

A slow server is neither dead nor a target. The controller keeps these observations in memory, so a new controller starts with the shortest delay.

## Measurements

`benchmarks/cell-changes.sh` ran twice with a core of 10 and a cell of 10, 100,000 signed names, 1,000 lookups and 20 updates a second. All processes shared 3 cores of a
machine with a load average of 130, so the times are upper bounds. Each is from the fault or the command until every cell is healthy in its new layout.

| Change | Seconds | Failed or wrong lookups | Updates without NOERROR in 2 s, of 240 |
| --- | --- | --- | --- |
| A server is killed. | 5.4, 5.2 | 0, 0 | 0, 0 |
| It returns. | 9.4, 8.4 | 0, 0 | 0, 0 |
| A domain restarts. | 2.6, 2.1 | 0, 0 | 0, 0 |
| The cell grows to 15. | 10.8, 7.4 | 0, 0 | 0, 0 |
| A cell of 10 is added. | 18.1, 9.4 | 0, 0 | 24, 0 |
| That cell is removed. | 7.2, 6.4 | 0, 0 | 0, 0 |

The load lasted until 10 s after the change began. In the second run the updates were slowest, at 1.5 s, while the ten new processes started on the same cores. The first run was not traced.
A group is activated before its fill, so updates wait for its servers when those are busiest.
