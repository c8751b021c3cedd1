# Leases of cells

**Problem.** A cell group with fewer than three reachable members stopped the updates of its shards for ever. With 18 sites, one is often cut off.

**Decision.** Members answer under a lease from a majority of witnesses, and the leader of the metadata group revokes a group that delays updates.
[docs/leases.md](../docs/leases.md) has the rules. `no_leases` and `max_stale_age` are settings of each cell, and off by default.

## With and without leases

`STRIPEDNS_DISTANT_SITES=leases go test ./test/fault -run DistantSites -v`, and the same with `no-leases`, ran alternately, three times each, on 32 idle cores. It has a core of five and
six cells of five, 20 to 300 ms away, under 600 lookups and 150 updates a second on 40 hot names. Each fault lasts 8 s. All six histories were linearizable.

| Case | With leases | Without |
| --- | --- | --- |
| No fault: median update | 305 to 306 ms | 306 to 307 ms |
| Two domains paused at every site: failed lookups of about 1,750 | 2 to 4, and no lapse of a lease | 0 to 3 |
| The site at 300 ms is cut off: pause of the updates | 3.96 to 4.14 s | The whole 8 s |
| Failed lookups at the other sites, of about 3,100 | 0 | 0 |
| Failed lookups at that site | 78% to 80% | 28% to 34% |
| Time until the cluster is healthy again | 7.8 to 8.9 s | 1.1 to 2.6 s |
| The site at 20 ms is paused: pause of the updates | 3.86 to 3.88 s | Until it returns |
| Failed lookups at the other sites, of about 2,950 | 1 to 3, all at 300 ms | 1 to 5, all at 300 ms |
| It is resumed while it is cut off | It answers nothing. | It answers the names that are not pending. |

The few failed lookups occur in both settings, and are [traced](distant-sites.md#what-failed) to the reads in a distant core. Leases are the default, because without them the worst of all sites decides whether any update succeeds.

With the core killed for 10 minutes under updates, three cells answered 99.96% of 1.2 million lookups, and none wrongly (`bench attack --cells 3 --attack kill --scope core --domains 0,1,2,3,4`, 100,000 signed
names, 200 uniform updates a second). The 0.02% of the reads that met a pending key account for the rest. With `STRIPEDNS_CORE_OUTAGE=10m`, Unbound validated every answer of `TestCellsOutliveTheCore`.
A flood of all ten servers of two cells, which saturated their four cores for 20 s, logged no lapse and no revocation.

## Choices

| Question | Choice | Alternatives |
| --- | --- | --- |
| What a lease covers | All generations of one server, in one request to each witness | A lease for each shard would send 20 times as many at full size (calculated). Collectors that ask for a whole cell would send a sixth, but add a hop that can stall, and take a part of the 1.4 s by which a lease outlasts a delay. Asking only the nearest majority saves nothing when two domains are down. |
| The connection | TLS connections that carry only lease messages | Datagrams would save the acknowledgement, a third of the packets, but share the peer port's socket buffer and read loop with a flood. |
| The clock | `CLOCK_BOOTTIME`, estimated from Go's two clocks between system calls | The estimate takes 60 to 76 ns for each fragment read, and the system call 505 to 632 ns. One check for each datagram would be cheaper, but its responses would have to wait for it. |
| Who notices a failure | A shard's leader, when an entry has waited for 1 s | Revoking every silent group would spare the first update its wait, but revoke cells that restart while nothing changes. |
| When a group is revoked | At once if none of the five is heard, and else after 2 s more | With two domains down, one member that stalls for a second would meet a rule of "fewer than three are heard". A needless revocation pauses updates for 3 s, and sends the group's lookups to the core for 5 s more. |
| How three servers wait | They return their clocks in the replies to probes, and the revoker subtracts | Timers on those servers would need state that survives a lost message. |
| The witnesses | The revoker chooses them among the running cells | A fixed choice at `init` leaves all cells without leases if those cells start last. |
| A stale answer | A flag in the generation of the read, which the front end sets | A member that decides alone would give an unmarked old value to a front end that still has its lease. |

In the model of the full fleet (`TestFullSizeFleetKeepsItsLeasesWithTwoDomainsPaused`), two domains are paused, and every other server stalls for 60% of the time,
for up to 500 ms at once. No lease lapses. A witness receives 468 messages a second, and any other member 20. With replies and acknowledgements that is 1,400 packets, or 5% of a core
at 35 µs each (calculated), on 25 of 600 servers.

## A majority of servers, and not of groups

Two paused domains leave 15 of 25 witnesses, and the loss of a witness site as well leaves 12. A majority of the groups, each by three members, would survive that.
It is worse when a random 40% of the cells' servers fail: it lacks a majority with a probability of 9.7%, against 2.1% (calculated, with the core running). The two kinds of majority
do not intersect, so they cannot be combined. The plain majority stays, and a new witness set restores the leases after 30 s, which is [now 1.1 s](worst-traffic.md).

## What failed

- **A member without a witness set never learned of the first one,** because it sent no request, and catalog versions travel in the replies. It now also asks the metadata group.
- **A core that is cut off** sees every cell as silent. Recording those revocations would have stopped all cells when it returned. The revoker needs a majority
  of the witnesses within the last 0.5 s, and 3 s without isolation. The retirement of a witness set waits for the same 3 s.
- **Slowness was first absolute.** On an overloaded machine, where the median update took 1.1 s, the farthest cell was revoked, and its lookups then added to the load of the core. A group that
  still reports is now compared with the median one. In an earlier run on that machine, leases also lapsed at servers without a fault. That was not traced, and did not recur.
- **One member of the metadata group at the cut-off site** kept a cell from giving stale answers. The core now counts as reachable only with three.
- **An import waits for a lagging cell before it proposes,** so no entry was overdue. A silent group that holds back large writes now counts too.
- **A member of the metadata group and its replacement counted as two of the three clocks.** The seeds found that once in 1,766. Each failure domain now counts once, and 2,000 seeds then passed.
- **The first faults were too weak.** In 40 seeds they detected six of nine mutations. Faults that start at the moment of a revocation or of a change of witnesses, a second cell in more
  seeds, and a check of the leases themselves detect each within 30 seeds. A catalog that overwrites a refusal, and a grant for an unknown set, have unit tests instead.
