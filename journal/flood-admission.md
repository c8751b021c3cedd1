# Telling a flood from ordinary queries

**Its budgets are superseded by [admission-by-delay](admission-by-delay.md).**

## Problem

The first release detected a flood by an overload in which most names did not exist, and then let through only names that it had
answered lately. Three things were wrong with that. Below the overload it passed the whole flood to its peers. Its budget was twice the
rate before the overload, so a rising flood taught it. And most ordinary queries are for names that a table of 65,536 has not seen.

The earlier figures were also too good, because on loopback the sender's core does the kernel's receive work. With that work steered
to the server's core (`bench attack`), 3,000 ordinary queries a second and 200,000 names, the release answered this share within 200 ms:

| Random names a second | 100,000 | 150,000 | 200,000 | 300,000 |
| --- | --- | --- | --- | --- |
| Existing names | 83% | 62% | 34% | 18% |
| New names | 52% | 12% | 3% | 2% |
| Reads passed on, per ordinary query | 11.0 | 3.2 | 0.8 | 0.7 |

Knot DNS 3.2.6 on that core answered 100% at 40,000, 99.3% at 50,000, 97.3% at 60,000 and 81% at 80,000.

## The budget

| Option | Verdict |
| --- | --- |
| Learn a baseline slowly | Not built. Any time constant can be outwaited, and a restarted server has no baseline. |
| Apply a budget only during an overload | This is the old design. It cannot meet a bound on the reads that are passed on. |
| A fixed multiple of the queries that pass both tests and find a name | Chosen. The flood is not in that count. |

Exempt clients keep the overload rule, so that a load generator is not limited.

The name budget is charged when the answer shows that the name is absent, and not at admission. That charges the filter's false
positives, which at 0.4% of 800,000 a second are as many as the ordinary queries. It also makes a stale or missing filter free outside a
flood. During a flood, charging late would admit a whole round trip of queries for each token, so the charge is then made at admission
and refunded. The filter is not read at all while the budget has tokens.

## Zones whose ordinary queries find no name

With that budget alone, a block list or a wildcard at the apex lost queries without any flood. `dnsperf` for 6 s from one established
network lost 55% at 5,000 wildcard queries a second, and 68% at 10,000 with 90% NXDOMAIN. I had called that a choice for the operator. It
was an outage under the default settings.

The two goals conflict. A front end sees only the queries, so if it answers some pattern of ordinary traffic in full, it also answers a
flood with that pattern in full. A steady flood below capacity, from the resolvers' addresses, is such a pattern. The most that a rule can
do is to accept few patterns besides the ordinary ones.

| Option | Verdict |
| --- | --- |
| Learn a baseline over minutes | Not built. A zone that is moved to the cluster, and any load test, loses queries for those minutes. |
| A learned share of NXDOMAIN for each zone | Not built. A zone without history must be believed, so a flood would choose an idle zone. |
| Answer all of the excess with TC | Not built. A flood through real resolvers would return over TCP, which has no budget. |
| Admit everything below a fixed rate | Not built. Every rising flood passes in full until it reaches that rate. |
| Admit a demand that is steady or steps, below a fixed rate and without congestion | Chosen. |

The same `dnsperf` runs now lose nothing. In the model of the unit tests, with 4,000 ordinary queries a second and a flood that rises from
that rate to 32 times as much, the flood's lookups are:

| Time in which the flood doubles | 1 s | 3 s | 8 s | 12 s | 15 s | 20 s |
| --- | --- | --- | --- | --- | --- | --- |
| Lookups of the flood, per ordinary query | 1.9 | 1.4 | 1.2 | 1.2 | 3.7 | 3.7 |

So a flood that doubles more slowly than in 14 s passes until it reaches 50,000 a second for each worker, and is then cut back. It gains
nothing over a step to that rate. A lower threshold would cut a zone whose traffic arrives over a few minutes, as cached NS records expire.

My first draft raised the budget to the demand at the end of each interval. A step then loses its first 100 ms, and the partial first
interval of a large flood looks like a step, whose burst of 2 s would overload the worker. Instead the bucket refills at the highest
rate for as long as nothing is suspicious, but holds only the tokens of the steady rate. I expected a large flood to empty it in 30 ms. But a
saturated worker takes tokens hardly faster than they refill, so the socket overflowed first. A half-full socket with more unknown names
than usual now exhausts the budget at once.

With real processes and 3,000 ordinary queries a second, floods that rose to 180,000 in 12 s and 40 s were passed on at 2.0 and 1.9 times
the ordinary queries, and a mixed one at 2.5. Steady ones of 20,000 and 45,000 were answered in full, which is 7.3 and 14.5 times, and one
of 60,000 gave 2.0 (one run each).

## The set of names

| Option | Verdict |
| --- | --- |
| Binary fuse filter | Not built. It has about 0.06% false positives at 12 bits, but accepts no additions. |
| Split block Bloom filter per shard, with a log of additions | Chosen. One cache line per test, 0.4% to 0.5% at 12 bits, and simple enough for eBPF. |
| Members keep their filters | Not built. In a cluster of 5 it doubles the memory, so a member keeps one for 5 s. |
| Push additions to all front ends | Not built. 600 front ends would each need every addition at once, although only flooded ones care. |

The first follower polled 7 times a second, and 200 times while flooded. I had estimated 30 us for a poll. It costs about 1 ms on an
oversubscribed machine, for wake-ups and TLS handshakes. With 100 servers on 3 cores the polls took over half of the CPU time, and the
cluster fell from about 40,000 to 3,400 lookups per CPU-second with 15% SERVFAIL. Polls now follow the traffic, and are capped at 50 a second.
The same run then gave 17,000 to 18,000 while the filters were still loading, on a machine that other work loaded heavily.

A second trap was found by reading: every update adds a journal key to its shard, which would have outdated each filter within
minutes. Auxiliary zones are now left out.

## The history of sources

The benchmark forges 32,768 networks, so at 100,000 queries a second each of them is busier than most real resolvers. Counting queries
per network therefore learns the flood.

| Option | Verdict |
| --- | --- |
| A rate per network, frozen during a flood | Not built. A slow rise teaches it before the freeze. |
| Known after being seen in N periods | Not built. A flood of N periods becomes known. |
| Rank by first appearance, and stop the clock while the budget is exhausted | Chosen. It has no time scale to outwait below an hour. |

Ranking needs no queues: an older network may drain the token bucket deeper, so the level settles at the age that the budget can serve.
A resolver that the front end first sees during the flood is lost among the forged addresses until it proves its address. In the
benchmark that is the whole loss below the CPU limit: with 8 s of history 0.7% of the ordinary queries, and with 15 s and a rising
flood 0.01%.

The table's cache miss was 2.4% of a lookup's CPU time, and is 0.4% with a prefetch for each batch.

## Fair shares

A cap that always applies would limit a small zone with one busy name. A cap that starts with an overload and lasts while it sheds
has a stable wrong state: one stall, and the busy name is capped for good. So the cap grows by a tenth in each interval without a queue,
and halves otherwise.

## Removed

The flood detector, its periodic test, the table of known names, and the yield on closing a TCP connection, whose gain was never
established. Response sorting stays: load balancers are now supported, and it saves a quarter of their cost
(dns-response-segmentation.md).

## A load that starts slowly

`TestSteadyLoadOfUnknownNamesIsLookedUp` once got TC on 2 busy cores. The guess was that congestion had halved the budget. That was wrong.
With 10 copies on 2 cores it failed 3 times in 40, and a trace of each control interval showed no slow lookup and the limit at its maximum.
The client began at about 70 queries a second and then reached 130. That counted as a rise, so the budget stayed at one 100 ms sample of the
start for four seconds. The rule thus refused 130 queries a second, although it accepts a step to 45,000.

| Option | Verdict |
| --- | --- |
| Remove the rule on rises | Not built. It is the simplest, and an attacker can step instead. But a flood that rises to 180,000 would be passed on at about 3.6 times the ordinary queries (calculated). |
| Apply the rule only above a fixed rate | Not built. The test would pass, and the same load would be cut at a higher rate. |
| Compare the rise with that of the trusted rate | Chosen. More resolvers raise both rates, and a flood raises only one. |

| Change | What it gains by itself, in the model of the unit tests |
| --- | --- |
| The comparison with the trusted rate | A tenfold rise of all traffic within 1 to 10 s lost 18% to 48% of the run's queries, and now loses none. |
| The onset is two intervals, and keeps their higher rate | A stall of 300 ms at the start of a step cost up to 55% of the next 5 s, and now costs nothing. |
| One slow lookup is no congestion | With fewer than 100 lookups in an interval, each slow one halved the limit. The model of the test's client fails without this. |

The test then passed 120 times in 120 under the same load. `resperf`, rising to 8,000 queries a second in 5 s with 90% NXDOMAIN, lost
14,533 / 14,133 / 14,517 of 60,000 queries before, and none in three runs afterwards. A flood that rises to 180,000 in 12 s was passed on at
2.41 / 2.40 / 2.35 times the ordinary queries before, and at 2.34 / 2.34 / 2.42 afterwards.

Two costs remain. A rising flood at a front end with fewer than 1,000 trusted queries a second now passes until it reaches the limit.
And a block list whose traffic alone rises, on a front end with other zones, is still cut for some seconds.

## A flood that fills the socket

The default limits drop a flood only if it is large, and a test cannot rely on sending faster than a server reads. So
`TestDefaultLimitsDropAFloodThatFillsTheSocket` pauses the front end, fills 90% of its socket, and resumes it. It failed in 4 of 6 runs, with up
to 95 of 100 existing names lost. Unknown names were counted only at their answers, and the worker could read its whole socket before the
first one. Until then they were admitted, and used up the shards' caps. In an overload they are now charged at admission, and take no share.

Whether all these changes cost capacity took four comparisons on a 32-core machine, because the host's noise exceeds the difference. The table
has the mean share of existing names that was answered within 200 ms, under a sudden flood of random names.

| Flood, and the time under load before it | Runs of each | Before | After |
| --- | --- | --- | --- |
| 200,000 a second after 12 s, alternately | 3 | 100% | 99.7% |
| 200,000 after 6 s, alternately | 24 | 99.5% | 98.1% |
| 200,000 after 6 s, side by side | 12 | 99.2% | 98.4% |
| 220,000 after 14 s, side by side | 20 | 99.1% | 99.5% |

In the third comparison the losses of both builds fell mostly in the flood's last three seconds, not at its start. Reverting the admission changes
gave 98.6% there, and removing the probes of the next section gave 98.9%. The standard deviation of a run is about 1.5 points. So no cause was
found, and a loss of about one point at the highest rate is not excluded.

## Review by a non-author

The review covered `admission`, `kernelfilter`, `keyfilter` and the cookies. It found no wrong answer, and five ways to starve an existing
name. The section above has one of them.

| Finding | Fix |
| --- | --- |
| A split point without records has no stripe, so any flood starved it. A resolver that minimizes its queries asks for `co.example.` before every name below it. | An anchor counts as existing, in the process and in the kernel. |
| The kernel filter took every name of 40 or more labels for unknown. | Its loops cover the longest name. |
| A member that applies nothing still answers polls, so new names never entered the set. | Every eighth poll also asks another server for its applied index. |
| A fetched filter was up to 5 s old, and replaced one that had the newer names. | It gets the additions before it is installed. |

The first was found only with a real client. The check used two network namespaces and a veth pair, the kernel filter on the server's end,
and 200,000 random names a second. `dig` recorded 249 queries over each IP version before and during the flood: names in mixed case, below
imported and grown split points, in a nested zone and in `ip6.arpa`, and a DS, a wildcard, a CNAME and a referral.

| Check | Result |
| --- | --- |
| Responses that changed during the flood | The split point's timed out before the fix. None changed afterwards, in 9 runs. |
| A name created with `nsupdate` through the flooded server, and a zone imported during the flood | Each was answered at the first attempt. |
| 30 names created while the server could open no TCP connection to three peers | Without probes 27 and 30 were answered, and with them 30 twice. The cut made a member lag only in some runs. |
| `kill -9` of the process | The whole flood reached the UDP layer in the next second, so the filter had ended. |
| 30,000 existing names a second from a new network | An established network lost none of 16,000 queries. A new one got 3 of 10 answers, and 10 of 10 after one query over TCP. |
| A step to 10,000 queries a second with 90% NXDOMAIN, without a flood | 63 of 60,000 were lost while the kernel's sample grew. |

The offsets in `struct __sk_buff` match `linux/bpf.h`. The program was loaded only on Linux 7.3, not on 6.6. The cookies match the test
vector of RFC 9018. The rest of their review was from memory of RFC 7873 and RFC 9018, whose text was not available. No dead code was found.

These findings are not fixed:

- The derived cookie secret never changes, although both RFCs ask for a regular change. `cookie_secrets` allows one. A secret for each month
  from the same root would protect against nothing more.
- The kernel filter knows no split markers. It passes every name below one, and applies the share of the marker's stripe to all of them.
- The kernel filter samples signed queries for unknown names and `id.server` during a flood, which the process would answer.

## The bound for steady floods

A steady flood below the limit is still passed on in full. Only history separates it from a block list: 45,000 unknown names beside 3,000
existing ones is the same traffic in both cases. The remaining design is a learned share of unknown names for each zone, which applies the strict
budget to a zone that has had mostly existing names. It would meet the bound in the benchmark. But it drops the queries of a zone that gains
a wildcard, and of a load test that changes its mix, until it has learned again. That is worse for ordinary traffic, so it was not built.
No new design was tried for the rate without privileges: kernel-filter.md shows that the kernel leaves no time for one.
