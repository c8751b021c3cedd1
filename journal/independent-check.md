# The independent check

Someone who wrote none of the product listed the promises of the design and of `docs/`, recorded what clients
sent and received while real processes failed, and checked the record (`test/fault`). All of it ran on one
machine, on 6 to 8 cores that other work kept oversubscribed (load average 100 to 300 on 32 cores).

## Result

Five campaign seeds (3112048665, 3189646846, 1727897972, 3813499942, 382843113) on successive commits: 144
scenario runs, 8,254 faults, 5,428,093 operations, and **no safety violation**. Five runs failed on liveness
(findings 1 to 4). A fault is one injection on any number of processes; a lost disk counts twice, as a kill and
as the loss. A snapshot counts as one operation per register, 1,210,073 in all. The rows overlap.

| Promise | How checked | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 1. An acknowledged update survives 2 failures | Five kinds of disk loss; 2 down, then 2 other disks lost; SIGKILL of all in a burst; every name read again without 2 domains | 1,518,054 | 3,078 | Holds |
| 2. Lookups are current, and versions never go backwards | Linearizability of each register, and the EDNS version, in every scenario | 5,428,093 | 8,254 | Holds |
| 3. Only written data, also from parity | Unique values, whole records compared; each pair of domains down after reduction, with the parity counter rising | 5,428,093; 141,903 for the pairs | 8,254; 110 | Holds |
| 4. p99 within 200 ms, 2 of 5 flooded | `record` during `bench flood` (345,000 to 388,000 datagrams/s on each port; flooded servers on their own cores), other front ends, 3 runs | 59,207 lookups | 3 | None failed; p99 3.4, 4.6 and 4.0 ms |
| 4. The same, 2 of 5 killed or paused | Live front ends, from the start of each outage, 10 runs | 25,218 lookups | 100 | None failed; p99 22 to 314 ms, **over 200 ms in 4 runs** on the oversubscribed cores |
| 5. No quorum: refused, never half-applied; service resumes with any one server | 3 domains down; minority partitions; three-name updates in every scenario | 546,584 | 215 | Holds |
| Exports, AXFR and backups are current and whole | Each snapshot is a read of every register, under random faults and packet loss | 1,758,306 | 1,668 | Holds |
| An import, deletion, SOA or wildcard change is visible at once, or as its error says | Three registers per zone; random faults and killed commands | 241,817 | 537 | Holds |
| HTTP statuses, `if_version` and the Go client's errors mean what they say | The same registers through all three interfaces | 263,622 | 535 | Holds |
| A revoked key or token fails, even on a paused front end | Requests queued at paused and restarting front ends | 80,734 | 85 | Holds |
| Moves and old maps give no wrong answer | Drains during random faults; front ends paused across moves and catalog changes | 365,509 | 536 | Holds |
| Zone commands work with 2 of 5 down | 32 concurrent loops of import, export and delete | 117,994 | 88 | **Failed in 4 of 5 seeds**: findings 1, 2 and 4 |

The recorder's load is light and skips a request at its concurrency limits, so the rows for promise 4 do not
replace the benchmarks. Not checked here: power loss and real machines (SIGKILL keeps the page cache), and the SOA
serial. Corrupt disks, recovery from 3 lost disks, rolling upgrades and certificates have tests in `test/storage`
and `test/cli`, but no recorded history.

## Findings

1. **An export failed when one metadata write took over 2 s.** The barrier's release used the cleanup timeout on
   the success path too. Fixed.
2. **An export failed although no more than 2 servers were ever down at once.** Pins live in memory and a rebuilding
   member takes none, so the next outage left 2 holders. Fixed for exports that have read at most 1 MiB, which now
   take a new snapshot; `docs/zones.md` states the limit for larger ones. The checker wrote this fix, and another
   person reviewed it. Of the two seeds that had failed, one then passed, and the other ended early on finding 4.
3. **A paused server exited with no log line.** The first guess, a benchmark script that signalled reused process
   IDs, was wrong. The suite had been started in the background, and stopped processes were killed when the
   starting shell ended; two `sleep` processes reproduce that. Run the suite in the foreground.
4. **Open: a zone command gives up after one timeout of the metadata group** (1 s for a read, 5 s for a write), although
   a quorum exists. It appeared in 3 runs, each while 600 or 1,000 other servers shared the cores. The error is
   truthful. Commands should retry reads and publications, and resolve an unknown append by reading the log.

Two tests were wrong. `TestSlotMovesDuringFaults` waited for health while its own drains kept moves pending; its
replacement requires a completed drain in each round, and was reviewed. `TestEveryPairOfDomainsDown` misnamed a metric.

## Can the checker fail?

Each mutation was built into a scratch binary, and run with `STRIPEDNS_BINARY` on seed 1. Most are the simulator's patches.

| Mutation | Caught by | As |
| --- | --- | --- |
| Acknowledge at commit | Random kills and pauses; minority partition | Not linearizable |
| No write-back | Packet loss | Version went backwards |
| No deduplication of resent writes | Random partitions | Value was not written |
| A stale disk keeps its Raft IDs | 2 down, 2 other disks lost | Not linearizable |
| Reduce to fragments with members away | 2 down, 2 other disks lost | A name never answers again |
| One wrong bit from parity, no checksum | Each pair of domains down | Invalid response |
| An intent is read as committed | Random kills and pauses | Value was not written |
| Transactions ignore an export's barrier | Packet loss | Half-applied snapshot |
| A catalog change is not published | Zone changes | Invalid response |
| Revocation is not checked | Withdrawn credentials | Update and PATCH accepted |
| A restarted member serves before it catches up | **Not caught**; only the simulator's scenario finds it | |

The kill, pause and partition scenarios that were tried caught neither the missing write-back nor the missing
barrier: on loopback, members apply and shards pin at nearly the same instant. The packet loss scenario was added for that.
