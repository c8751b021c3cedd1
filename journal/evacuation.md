# Groups replace failed members by themselves

**Problem.** With 7 of 30 servers paused one after another, 18% of the names were unavailable. The controller waited 10 minutes, and
stopped when a quarter of the fleet was out.

| Option | Verdict |
| --- | --- |
| A 2 s timeout in the controller | Rejected by reasoning. A poll of 600 servers is spaced 1.2 s, one observer with broken links would evict healthy servers, and every move would wait for the metadata group. |
| Members report to the controller | Rejected by reasoning. It still depends on the metadata group, and the simulator does not run the controller. |
| The leader invites a server once a quorum suspects a member | Built. It lies in `kv/shard`, so the seeds run it with every other fault, for the metadata group too. |

Ten processes under the fault tests' load were healthy 3.7, 2.9, 3.9, 3.9 and 4.6 s after each of five failures. That includes the
`status` poll, which waits 0.7 s for a paused server. 5,000 seeds passed. The price is that an idle server pings its partners once a second.

**A group moves whole.** The first version gave each shard to the server with the fewest, which balances best. On 40 machines of 3 cores,
with the registry workload at 3,333 lookups/s a machine, one more was paused every 5 s up to 20. Latency rose with every failure and did
not fall in between: each server soon had all others as partners, and its reads no longer shared datagrams. One run each:

| Receivers | Lookups failed | p99, ms | Worst second, ms | Datagrams between domains per lookup | Rebuild of one share, s |
| --- | --- | --- | --- | --- | --- |
| None (a6faf98) | 36% | infinite | infinite | | |
| The fewest shards, for each shard | 0 | 172 | 295 | 0.98 | 1.2 at first |
| One for each group | 0 | 92 | 152 | 0.64 | 2.8 to 6.3 |

A healthy fleet sent 0.63. The leaders of a group do not talk to each other, so they rank the candidates by a hash of the group, and a server
that already has one of its shards wins. The price is a slower rebuild and a receiver with two shares.

**The return needs no stored state.** A receiver reports a recent evacuation, and the planner then omits moves for balance. A new
controller and `status` see the same. The delay must be ten minutes if a flapping server's share may move only twice in that time.
The original groups are not stored, so the planner restores their number and not necessarily their members.

**What was missed at first.** The first 400 seeds evacuated nothing: they ended before a server had run long enough to offer. A required
event count showed that. A former member whose known members have all left gets no answer to its question for the membership, so servers
now answer from the membership with which they left.

**Datagram pings.** Pings over TCP alone missed a server that had lost UDP. One datagram a second would evict servers at 30% random loss,
so an unanswered one is repeated at every tick. The first version left half of the shards behind: the failed server still led them over TCP,
and did not suspect itself. It now acts on the reports of the others. Candidates must answer a datagram too, or the members of a domain
without UDP would move in circles.

**Outdated front ends.** Routes are not pushed. Any reply of one surviving member shows the new epoch, and every process reads the catalog
each 30 s, so a front end must miss five replacements in one group to be lost. It then asked the members of one known group and the seeds
for the catalog, and kept that choice for a minute. The seeds are the first metadata group, so all of them could be former members: in one
of three runs a resumed gateway failed 505 lookups. It now asks seven random servers, 20 ms apart at first, and slows down to the old pace
as the silence lasts. Eight resumed gateways then failed no lookup.

## An intact disk was retired

An overloaded fleet of 600 servers at commit 1e14376 made 1,398 evacuations in 30 s, and one healthy server logged "shard 135 has applied
index 4992, but its leader saw it store 5252". The simulator noticed such a retirement only when it cost a shard its quorum, once in 100,000
seeds. Every retirement of a disk that was never restored now fails the seed.

| Seeds | Without commit 5a8c397 | With it |
| --- | --- | --- |
| Storms of pauses, moves, loss and long delays | 0 of 200 failed | 0 of 207 failed |
| Storms in which the victim also loses messages, and a leader loses one voter's responses during a change | 1 of 451 failed, with the same message | 0 of 1,218 failed, in 8,162 evacuations |

The first storms evacuated only twice in a seed. That commit is six minutes younger than 1e14376. The fleet's logs were not available,
so it is the only cause that was found, and not a proven one. The rule is complete by this argument: an inherited striped index was
computed under a committed membership, and a leader that has applied its first entry has applied that membership too. A candidate can
adopt the index of a later term, but then cannot commit.

A disk without Raft IDs is also reported as stale after a crash between its new incarnation and its marker. That costs nothing, and is exempt.

## Congestion with real processes

Forty servers on one core got lookups and updates far beyond their capacity for 30 s. The figures are the rebuilds that began, one for each run.

| Lookups a second | Commit 1e14376 | With the congestion rule of 3d3c087 |
| --- | --- | --- |
| 100,000 | 59; 71 | 0; 0; 0 |
| 12,000 | 75 | 0 |

## The duration

The rebuild was limited by round trips. Between loaded servers a page takes about 50 ms, of which 2 ms are work, and ten shards of 40 pages
went through four slots. Ten servers shared 3 cores, each with 400,000 records and half of the target's rates:

| Variant | Seconds until five members serve | First invitation, s |
| --- | --- | --- |
| Before | 6.4; 6.5; 7.1; 6.6; 5.8 | 2.25 to 2.38 |
| Five datagram pings a second on a busy host, the failed member last among the sources, and a page timeout that follows the last page | 5.9; 6.1 | 2.23 to 2.26 |
| That, with a page of every shard in flight (chosen) | 4.5; 5.0; 5.5; 5.3; 5.3 | 2.20 to 2.27 |
| That, with pages of twice the size | 5.0; 5.3 | 2.24 to 2.30 |

The pings gain little here, because a round trip above a tick already makes them more frequent. In three other runs before the change the
first invitation came after 2.3 to 2.8 s. Pages of four times the size were tried only at the full rates, where they made updates time out.
The three cores are now saturated, and the receiver uses about 1 s of CPU time. At the full rates they are overloaded: the receiver often
makes no offer for 4 to 6 s, and every variant took 7 to 12 s. `benchmarks/evacuation.sh` gave 11.6, 11.5 and 6.7 s before, and 8.0, 5.9 and
4.8 s after, which includes other gains in the cost of updates. Several receivers for one group would divide the work, but multiply the groups.

**Two groups selected one receiver,** whose limit then split one of them. A reservation at the offer would block 16 servers for each
group. Instead the invitation repeats the load that was offered, and a server whose load has risen withdraws. Its limits of shards and CPU
time apply only to the first shard of a group: the CPU signal varied between invitations, which delayed some shards by 2 s.

## Shifting attacks and flapping with real processes

Ten servers and a gateway had 20,000 names, 300 lookups and 10 updates a second. No lookup or update failed in these single runs.

| Fault | Moves of a share | Lookup p99, ms |
| --- | --- | --- |
| Two domains paused, shifting every 2 s, 15 times | 0 | 12 |
| Every 10 s, 5 times | 0 | 11 |
| Every 60 s, 3 times | 0 | 15 |
| One server paused for 6 s of every 15 s, for 11 minutes | 2, which were 650 s apart | 8 |
