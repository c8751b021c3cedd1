# Costs that grow with the fleet

**Problem.** The target has 600 servers, and `dev` allows 1,000. Any cost per server that grows with their number, or any
fixed allowance that every server spends at once, shows only there. `benchmarks/fleet.sh` holds names and rates per server
constant to find them; [docs/sizing.md](../docs/sizing.md) has its results. Unless stated, the runs below shared a busy machine.

## Kept

| Change | Before; after, each change alone |
| --- | --- |
| DNS batches of 4 queries per server, from 64 to 256 | 100 servers on 5 cores, 8,000 outstanding, four runs: 19,900 to 25,400; 28,000 to 33,300 lookups per CPU-s. 2.4; 1.2 peer datagrams per lookup. |
| Retransmission and probe budgets that fill more slowly above 50 servers | 300 servers, 2 domains paused, 5,000 lookups/s, one run: 0.98; 0.49 probes per lookup. Overloaded for 2 s at 12,000/s, two runs: 10.0 and 2.3%; 2.2 and 1.7% of lookups unanswered. |
| One connection per pair for Raft; fetches from the 2 quickest voters; heartbeats sent with commits | 20 servers, 33 updates/s each: 67; 33 packets per update for the three together. TCP acknowledgements were half of the packets. |
| One `ReleasePin` call per server, not per replica | A tenth of the calls; not timed alone |

**The batch.** Datagrams per lookup stayed at 2.35 from 8,000 to 32,000 outstanding, so the limit was not the queue but the 64
queries of one read. On 5 servers a batch of 256 gained nothing, and two of three flood runs had a worse p99 (44 and 54 ms
against 38 and 42), hence the dependence on the fleet's size.

**The budgets.** The first attack on 1,000 servers, on cores that other work also used, collapsed: 1.02 M retransmissions for
170,000 lookups, 14 reads per lookup, 27% unanswered. Each front end could retransmit 500 reads a second while it received 15
lookups. The later run on a quiet machine answered everything under attack, but the machine differed too.

## Kept without a measured gain

| Change | Result |
| --- | --- |
| An idle group stays quiescent after a publication or a pin | 40 servers, CPU ms per server in the 3 s from a small import: 41, 29, 37; 29, 34, 28. Within the noise. |
| Publications are resent at a bounded rate | With 2,000 shards behind, resends and probes fall from 50,000 to about 6,000 datagrams a second, by calculation. An import on 1,000 servers failed before and succeeded after, once each. On 300 servers on 6 cores the duration did not change beyond the noise: 1.9 to 2.7 s; 1.2 and 4.0 s. |

## Tried and dropped

On 100 servers with 8,000 outstanding, one run each, in lookups per CPU-s: unchanged 19,800; `SCHED_BATCH` 19,600; one thread
per process 18,800; both 21,000. The guess was that preemption at each wake-up keeps batches small. It does with 2,000
outstanding (11,800; 14,500; 12,800; 15,900), but not at saturation, and it would help only where servers share cores.

## Full fan-out against Knot

`NODES=100 NAMES=200000 DURATION=3s OUTSTANDING=8000 benchmarks/knot.sh` on a quiet machine, 5 cores. The roofline is 7.5 µs
plus 15.5 µs for each pair of peer datagrams.

| Run | Zipf, relative to Knot | Uniform | CPU µs per lookup | Peer datagrams per lookup | Relative to the roofline | p50 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.22 | 0.27 | 44.6 | 2.28 | 1.77 | 58 ms |
| 2 | 0.27 | 0.19 | 34.7 | 2.01 | 1.51 | 47 ms |
| 3 | 0.31 | 0.24 | 37.5 | 2.14 | 1.56 | 50 ms |

The median meets the target of 0.25; the target of 1.5 times the roofline is missed. The profile is flat: `sendmmsg` with its
wake-ups takes 40%, receiving 10% and the scheduler 11%. This load, from 5 generator threads, reaches smaller batches than that
of the batch experiment, from one. At 600 servers a lookup costs 169 to 246 µs, far below 0.25 times Knot.

## Still open

- A catalog change is a synced write on every replica. A small import, right after the saturating load, took 0.4 and 4.4 s on
  600 servers (the latter with default timers) and 4.9 s on 1,000. A window of shards in flight was rejected by calculation: with
  2 domains paused, 40% of the shards would wait for their elections in sequence.
- With default timers, 1,000 servers on 26 cores start and idle, but an import failed with "shard 0 has no leader". An import
  wakes all 2,000 groups, whose heartbeats alone probably need about that many cores.
- An export pins and scans every shard, so 32 small ones on 40 servers cost 21 CPU-s: 3.5 s on 6 cores.
- The first update of a quiescent group whose leader is paused waits for an election. At low update rates that sets the update p99.
- The monitor of `bench` scrapes 256 processes at once with a timeout of 0.5 s. On shared cores it misses many, and it is the
  likely cause of the latency outside the attack.

## Restarting two domains of 600 processes on one machine

`benchmarks/restart.sh`, one run of each build on 32 cores that also ran a test suite: 3.2% of the lookups failed, against 3.0% for the
first release, within 2.0 s against 2.7 s. The goal of a p99 within 200 ms throughout is missed.

The machine is saturated, and no one function causes it. Before the restart, 20,000 lookups a second already keep 10 cores busy with
wake-ups. A start costs 100 to 150 ms of CPU time, and each survivor about 50 ms more; a profile on 100 servers has TLS handshakes at
about a tenth, and package initialization, opening Pebble and loading at 3 to 5% each. So 240 starts need about 45 CPU-seconds at once.
Members then wait over 200 ms for a core and shed requests by age (20,000 datagrams), and with only 3 survivors each of those fails or
delays a lookup. Servers on their own machines do not share this cost.

## A session for each process of `dev`

`TestZoneCommandsDoNotDisturbOtherZones` still failed on 2 cores beside another package. A trace of the slow updates showed few writes,
of which single ones took 800 ms, on tmpfs too. The 32 commands and the servers were threads of one session, so a server got about a
fortieth of the CPU time, and 40 ms of TLS handshakes stalled it for that long. Linux divides CPU time among sessions first, so `dev` now
starts each process in its own. On 2 cores, the p99 of that test's updates fell from 1,500 to 2,100 ms to 720 to 800 ms.

The same change shields the survivors of a restart. With 45 servers on 2 cores and 1,400 lookups/s:

| Survivors | Restarted servers | Lookup p99, ms |
| --- | --- | --- |
| One session | The same session | 311; 319 |
| One session, and a scheduler slice of 0.1 ms | The same session | 590; 104 |
| A session each | One session, that of the shell | 44; 50 |
| A session each | A session each | 217; 328 |

So the gain in the third row is priority, not less work: the restarted servers share one server's weight until they have started.

## The registry workload collapsed 600 servers

**Problem.** The first run of the whole target with the new registry workload (1e14376, 600 servers on 300 machines of 6 cores, 40 M signed names)
failed 67% of its lookups without any attack, and 65% to 69% with one. No answer was wrong. Healthy servers were evacuated 1,398 times in 30 s.

A control run had 600 servers on 200 machines, 4 M names and the same 6,667 lookups/s for each machine.

| Build | Failed lookups, healthy | Failed lookups, two domains paused |
| --- | --- | --- |
| a6faf98 | 59% | 62% |
| 8ff1229 | 50% | 53% |
| 8ff1229 without evacuations | 49% | 51% |

At a tenth of that load, p99 was 94 ms against 127 ms for a6faf98. So the fault was old, and evacuations did not cause it.

**Wrong guesses.** The fleet made about 100,000 TLS connections in 15 s, so I first suspected the handshakes of large writes and of the signers. Counters
on 60 and 100 local servers showed that 3% to 6% of the updates need such a connection. By calculation the handshakes were about 1% of the packets, and so a symptom.
Three quarters of those writes had under 1,390 bytes, and now travel in datagrams.

**The cause.** A registry lookup took about 4.5 datagrams there, so each machine sent 30,000 a second. [combiners.md](combiners.md) had found a tunnel's limit
below that. Its model had only ever run the plain workload on 600 servers. With the registry workload and the same links, it failed 64% of the lookups once two domains were down.

The collapse sustained itself. In a model of 120 servers whose links had 17% more capacity than the load needed, the burst at the start left 75% of the lookups failing. A timeout sends a read
to a second relay and then to the members, which shares no datagram, and the congestion window acts only above 300 ms.

**The rule** (the setting `pace_by_queueing_delay`, which [grid.md](grid.md) later replaced). The time between two datagrams to one relay follows the queueing delay (`quorumread/queueing.go`). Fewer datagrams then carry the same reads, and nothing is shed.

| Model of 600 servers at 2 M registry lookups/s | Healthy | Two domains down |
| --- | --- | --- |
| Links of 36,000 datagrams/s, before | p99 26 ms | 64% failed |
| The same, after | p99 27 ms | p99 147 ms, none failed |
| Links of 24,000, after | p99 123 ms, none failed | p99 264 ms, none failed |

Each part was removed alone, in a model of 100 servers whose links were suddenly cut to 60% of the demand. The rates for each pair of servers were those of 600.
The figures are the failed share in the second that starts 1.5 s after the cut, with a spacing of once the queueing delay.

| Variant | Failed | Kept |
| --- | --- | --- |
| All parts | 5.5% | |
| No rule | 100% | |
| Ticks do not grow | 99.5% | They grow. |
| The time between retries does not grow | 70% | It grows. |
| A loop that does not tick keeps reading directly | 25% | It starts to tick and to relay. |
| The estimate rises and falls equally fast, in 100 or 300 ms | 22%; 28% | It rises in 50 ms and falls in 500 ms. |
| A spacing of at most 50 ms | 43% | 100 ms |
| Twice the queueing delay | 0 | Yes |
| Silence does not count as delay | 8.8% | It does not count. |
| The choice of another relay ignores the delay; the combiners' pacing does | 6.2%; 6.1% | Both ignore it. |
| One pacer for each relay, not for each group | 25%, but better at two other link rates | For each relay |

Letting the reads that share a datagram pass a full congestion window made the recovery slower. A grid of 11 by 11 combiners would halve the datagrams, by calculation,
but adds a hop to every lookup, and was not built.

**Limits.** In the model, links that suddenly fall to 45% of the demand fail most lookups for about 2 s, and at a third of it the fleet stays collapsed.
The rule also does nothing for machines that lack CPU time. On 200 servers on 40 such machines of 4 cores, whose loops already woke late, it saved under 5% of the datagrams:

| Lookups; updates a second | Without the rule | With it |
| --- | --- | --- |
| 267,000; 2,700 | p99 418 ms, 0.42% failed | p99 369 ms, 0.25% failed |
| 440,000; 0 | p99 205 ms | p99 197 ms |
| 440,000; 2,700 | 2.1% and 0.6% failed | 6.0% and 1.2% failed |

In half of those steps, two of the 40 generators started 10 s late by my mistake. The verifier takes the updates of an overlapping run for late ones, and reported 72,620 wrong answers.
All 900 saved examples are of that kind, and none is a stale read.

**Why it is off.** Commit 5df6a0d then ran on 120 machines of 3 cores, alternately with and without the rule, and with two domains paused.

| Fleet | Without the rule | With it |
| --- | --- | --- |
| 120 servers, 400,000 lookups/s, p99 | 94 / 164 / 94 ms | 113 ms / infinite / 606 ms |
| The same, failed lookups | 0 / 0 / 0% | 0 / 1.8 / 0.5% |
| 600 servers, 600,000 lookups/s, failed lookups | 53 / 51% | 49 / 48% |

The failures on 120 servers centered on one or two machines that got about half of their usual CPU time, so they may be chance. But no real run showed a gain that would outweigh them.
The 600 servers had no idle CPU time, and the rule delayed only 390,000 reads for 7 M lookups. I infer that reads went to the relays of other domains, each of which has its own pacer.
So the model's cause is not confirmed on real machines: none of these runs had a packet limit with CPU time to spare, and no further run of 300 machines was made.
The next things to try are one pacer for each group, a bound on retries as a share of first attempts, and a model that charges CPU time.
