# A name in the shard of its proof

**Problem.** With [NSEC3 records only in pages](owning-leaves.md), a change of the chain still took two rounds before its response and one after it. Cells treat a locked
page as pending for all three. On 300 machines with two domains paused, the core acknowledged half of 20,000 registry updates a second.

## The design

The first 32 bits of a name's NSEC3 hash, plus a secret offset, select the shard of its stripe. A page takes its lower bound instead. The other 64 bits of a key stay secret.

The first estimate was four writes, because a read makes only its own key visible: until an entry is acknowledged, a lookup can see one of its keys changed and
another unchanged. One write was said to need a read of several keys, which would change the quorum rules. It does not, because **a page decides no answer.** The stripe does,
and a lookup already detects a proof that contradicts it. In a colocated zone it now reads again until they agree, and never sends the contradiction.
`TestPartOfAnEntryYieldsNoBogusAnswer` gets a bogus answer without that rule. The price is that such a lookup can wait for an election.

The entry has only one stripe for that reason. A change that crosses a shard's boundary, touches a mirror or meets another writer is a transaction as before.

## Updates

The registry mix at saturation, with 500,000 names on idle cores, in three alternating runs of a script that is not in the repository. The scattered build had no blocks of roots yet.

| Servers, cores | Placement | Updates/s | CPU ms | Writes | Packets | Network KB |
| --- | --- | --- | --- | --- | --- | --- |
| 5, 10 | Scattered | 18,200 / 14,800 / 16,900 | 0.45 / 0.50 / 0.46 | 1.9 | 3.7 | 9.9 |
| 5, 10 | Colocated | 19,400 / 19,500 / 21,800 | 0.39 / 0.38 / 0.35 | 1.05 | 2.8 | 6.6 |
| 60, 32 | Scattered | 24,400 / 26,600 / 26,800 | 1.13 / 1.01 / 1.02 | 2.9 | 8.7 | 12.6 |
| 60, 32 | Colocated | 31,400 / 38,300 / 39,100 | 0.77 / 0.67 / 0.67 | 1.17 | 5.6 | 8.2 |

Reading both adjacent roots in the first round then took an update from 17.2 to 16.1 packets, with 555 a second at one of 20 servers (one run each).
On the 300 machines, four colocated runs acknowledged 88.8% to 99.98% of the updates, and two scattered ones 50% and 53%.

With 60% DS records, half of the mix changes the chain. These are single runs at 2,000 updates a second on five servers:

| Placement | Writes with 10% DS | With 60% | Network KB with 10% | With 60% |
| --- | --- | --- | --- | --- |
| Scattered, without blocks | 2.4 | 3.4 | 9.3 | 13.8 |
| Colocated | 1.07 | 1.10 | 6.8 | 9.7 |

## Beside 2f04df9

These alternating runs have the defaults, and so include the changes of the storage path from the same day. The host withheld up to a tenth of the CPU time in the later two.

| Servers, cores | Build | Updates/s | CPU ms | Packets |
| --- | --- | --- | --- | --- |
| 5, 10 | 2f04df9 | 17,200 / 14,400 / 10,600 | 0.49 / 0.55 / 0.73 | 3.6 |
| 5, 10 | 12bb28e3 | 26,300 / 17,100 / 16,700 | 0.30 / 0.43 / 0.44 | 2.4 |
| 60, 32 | 2f04df9 | 24,300 / 15,800 / 15,700 | 1.36 / 1.56 / 1.63 | 13.8 |
| 60, 32 | 12bb28e3 | 37,100 / 19,700 / 24,200 | 0.67 / 1.05 / 0.93 | 5.3 |

**Three times the rate is missed:** five servers reach 1.2 to 1.6 times. Each update is now about one write, and the profile is flat: the storage loop has 35%, the front end 34%,
and signatures 6% within that. A peak of 100,000 on 60 servers would take about 67 cores, which was not run.

## The aimed flood

`experiments/aimedflood` computes 20,000 absent names of one shard, and sends them to every server of a cell of 20, each of which has one core. Loopback clients are
exempt from the quotas, as if each query had its own source. Beside the flood run 20,000 verified lookups a second. These are the six runs of each row:

| Placement | Names | Median server's CPU, % | Busiest server's | p99 ms | Failed |
| --- | --- | --- | --- | --- | --- |
| Scattered | Random | 28 to 33 | 31 to 35 | 9.7 to 25 | 0 |
| Scattered | Aimed | 26 to 28 | 27 to 30 | 9.7 to 10.2 | 0 |
| Colocated | Random | 27 to 32 | 29 to 36 | 9.7 to 25 | 0 |
| Colocated | Aimed | 21 to 23 | 31 to 33 | 9.5 to 10.0 | 0 |

I expected the aimed group to fail first. Its members did have half as much load again as the others, but no more than every server has under random names. The reads of one
group share datagrams, and a member spends about 0.4 µs on a query where a front end spends 15. **The generator ended at 290,000 queries a second, so nothing was saturated,**
and the loopback interface has no limit on bytes. The members' share grows with the number of front ends: at 600 without cells it would be 30 times as large (projected).

## The default

A zone is colocated if its lookups come from at most about 60 servers, which holds for every cell, and if it is large enough that most changes stay in one shard.
A small zone gains little and keeps its secret placement. The kernel filter computes SHA-1 for these zones, which takes it from 240 to 340 ns a query.

A secret permutation of many small ranges was not built. An attacker needs only one range, so it would raise the cost of each name from microseconds to milliseconds, once.
