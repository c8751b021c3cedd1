# A spare group in a neighbor

**Problem.** With two domains paused, a cell group has no spare member. At full size, 86% of the lookups that took over 200 ms were in the four cells
that had a machine whose host withheld 58% to 62% of its CPU time. About half of those were lookups of the slow machines themselves.

## Options

| Option | Verdict |
| --- | --- |
| Read the core sooner | The core is the busiest part of the fleet, and has no spare member either. |
| Take the missing fragment from the same slot of another cell | Unsafe: a read needs three replies of one generation. |
| Replace the slow member inside its cell | It takes a fill, and the hosts change within seconds. |
| Revoke the slow group | It costs the updates a pause, and the reads still need another source. |
| **Read the whole group in a trusted cell** | Chosen. The cells are half idle, and each is current under the same rule. |

A read moves once it is 40 to 100 ms old, has no member left to ask, and some other member has answered since. The last condition keeps a server whose own link has stalled
from repeating all its reads. The move also sends the group's next reads there, for 100 ms that double up to 3.2 s. That needs no estimate of a group that gets no reads,
and relieves the slow machine. Each server starts with another neighbor. A neighbor is trusted with the answers, so only cells with one `trust_group` are.

## On machines

One machine has neither such hosts nor their expensive wake-ups, so these questions went to the smallest cluster that contains a few slow machines:

1. Do reads in a neighbor take a slow machine out of its cell's lookups, and does that relieve the machine itself?
2. How much of the slow machines' saturation is the generator's, which wakes 6,600 times a second beside the servers?
3. Do the two servers of a machine wait less for its five cores with two threads each?
4. Which part of a write's round is the gate?

It had a core of 60 and six cells of 30 on 120 machines, 6 M names, 667,000 lookups and 20,000 updates a second, and two domains paused. The last three rows alternated.
The limit's p99 was 41 ms. No answer was wrong.

| Each row adds one change | p99, ms | Failed | Updates acknowledged | CPU time withheld |
| --- | --- | --- | --- | --- |
| Before (one run, the cluster's first pause) | 434 | 0.12% | 86% | 14% |
| The generator sends every 2 ms, as the limit does | 176 / 160 / 168 | 0 / 0.004 / 0.013% | 99.78 / 99.94 / 99.99% | 9 / 11 / 13% |
| Neighbors | 184 / 172 / 143 | 0.043 / 0.014 / 0.046% | 99.60 / 99.99 / 99.97% | 10 / 10 / 11% |
| Two threads and one read loop for each server | 94 / 129 / 115 | 0 / 0 / 0 | 99.25 / 99.85 / 100% | 7 / 9 / 10% |

1. **Neighbors alone did not lower the fleet's p99,** and more lookups failed. They did isolate a slow machine: beside one that lost 55% of its time, the other eight of its cell each had
   350 to 750 late lookups, as in the other cells. Beside such machines at full size they had had 1,300 to 11,000. But the slow machine itself still had 23,000, and dropped 2,600 queries that had expired.
   Those drops were nearly all the failures. My guess that the relief would end its saturation was wrong.
2. The generator's share of a machine fell from 9% to 6%. The first row does not show more than that, because a core machine lost 57% of its time in that run, and the generator does not run there.
3. Yes. Threads that waited for a core fell from 4.1 to 1.5 in the core, and from 2.3 to 0.7 on the slowest machines of the cells. An update took 1.23 instead of 1.40 ms of CPU time, and no query expired.
   Threads without neighbors were not measured.
4. A round took 101 to 142 ms, of which the commit took 28 to 45 ms. A round trip to a member took 9 ms. The gate is thus a third of a round at most, and leases cannot shorten the rest.

What remains is the same in every cell, and comes from the core. 4% to 5% of the reads are pending, and wait for three core machines, of which one in six is slow.

## Keys that stay pending

Such a lookup took a round trip to the members, a hop to the relay, 23 to 33 ms there, the hop back, and mostly a second read of its proof. A front end now remembers for 100 ms
that its relay has deferred a key, and skips the first of these. That is shown only in virtual time.

A read at the leader alone would depend on one machine instead of three. The gate makes it possible without a lease: a later leader commits nothing before three members of the cell
have seen its term. It was not built, because the leader must still wait for two followers whenever the key's last write is not stable, which is half of the time for the most popular name (calculated).
