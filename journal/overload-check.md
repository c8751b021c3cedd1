# Overload of each interface

## Problem

A first check ran each workload for 2 to 6 s, enforced no memory cap, and verified only response codes. It found that 160 clients with
`PATCH` bodies of 10,000 names took a server to 2 GiB with no success, and left two faults open: RFC 2136 messages were limited by count
and not by bytes, and two slow uploads blocked every large `PATCH`. This second check covers every interface.

## Method

`benchmarks/interfaces.sh` runs `test/overload`. Each workload gets a new cluster of 5 servers and a gateway. Closed-loop clients run for
2 s at the usual number and for 20 s at ten times that, half of them at one server and half at the gateway. A client waits 1 s after a
failure. Goodput is verified successes divided by the time until the last response. A watchdog kills a process above 1 GiB of RSS.
`bench run` verifies 500 lookups a second at the same two front ends. A workload fails if a process dies, data is wrong, goodput falls
below half, or over 1% of those lookups fail.

| Workload | One operation | Also running |
| --- | --- | --- |
| lookup-udp, lookup-tcp | A lookup | |
| go-client | A lookup; a tenth first add 10 names | |
| update-udp, update-tcp | RFC 2136 with 10 or 1,000 new names | |
| signed-udp, signed-tcp | The same with 2 or 100 names, in a signed zone of 20,000 | |
| axfr, ixfr | A transfer of 200,000 names, or of 40,000 changes | 40 readers at 40 KB/s |
| secondary | NOTIFY, until 2,000 changed names of a zone of 22,000 are served; half of the zones by full transfer | |
| import | `zone import` of 100,000 names | |
| export-backup | `zone export` or `backup` of 200,000 names | |
| http-read | That zone as JSON and as a master file | 40 readers at 40 KB/s |
| http-patch | A `PATCH` of 10,000 names | 20 uploads at 40 KB/s |
| http-create | A `POST` of 50,000 names (100,000 in the first runs) | 20 uploads at 40 KB/s |
| monitoring | The dashboard, status, metrics, locate, the zone list or one name | |

Half of the HTTP clients use TLS. Every transferred or exported record is checked. After updates, an export must hold every acknowledged
request and no part of another, and `dnssec-verify` must accept a signed zone.

The cluster and the clients shared 3 cores of a host whose other work gave it a load average of 30 to 140. Each figure below is one run.

## Findings

Rates are operations per second with the usual clients, and then with ten times as many.

| Workload | Before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| update-tcp | Server killed at 1 GiB | Every message was parsed and planned before any admission. | 32 MiB of messages wait unparsed; 512 KiB run. | 37, 31; 392 MiB |
| update-udp | 666, 160 | Transactions of up to 16 keys had no admission, and timed out together. | A budget of their own | 657, 618 |
| signed-tcp | 4.5, 1.1 (half over UDP) | Admission came after signing, and the updates invalidated each other. | Admission before the read | 6.8, 6.9 |
| signed-tcp | REFUSED | A timeout of the signers counted as a refusal. | SERVFAIL | None refused |
| http-create | 1.2, 0.05 | Four slow uploads held the four slots. | The body is received first. | 1.5, 1.0 |
| http-read | 1.2, 0 | Four slow readers held the four slots. | Separate slots for slow clients | 0.9, 1.0; 749 MiB |
| axfr | 1.7, 0.3; 714 MiB | The same with 16 slots | The same | 1.4, 1.5; 1,015 MiB; 25% of lookups failed |
| axfr | As just above | Each export ran a scan for each shard, and held back 6 MB that it counted as 1. | Shared scans; records count whole. | 1.4, 2.2; 285 MiB; no lookup failed |
| import | 1.6, 0.7; 719 MiB; 2 failed | Each import had 60 batches in flight, so publications timed out behind them. | A window that follows latency | 1.3, 0.9; 442 MiB; none failed |
| export-backup | 3.6% of lookups failed | Page reads for 20 processes took every thread. | Half of the threads at most | None failed, in 2 runs |
| http-patch | 3.5, 1.4 | The deadline had come to count from arrival, and the queue used all of it. | At most 2 s in the queue | 5.3, 3.5 and 4.8, 3.7 |

The two changes of the second axfr row were not measured apart. In a heap profile before them, held records were 90 of 362 MB, and the
pages and batches of scans most of the rest. Lookups, the secondary, IXFR and monitoring passed unchanged. No run saw wrong data.
Performance (`docs/performance.md` at commit 7c2b969d) has the figures of the final code.

The limits cost nothing measurable without overload. On a quiet machine with 32 cores, alternately, for the admission of small
transactions, the window and the shared scans together:

| | Before | After |
| --- | --- | --- |
| Import of 2 million names, s | 5.95 / 4.49 / 4.24 | 5.00 / 4.44 / 4.39 |
| Its export, s | 1.43 / 1.38 / 1.26 | 1.42 / 1.36 / 1.19 |
| Two-name updates/s, 512 outstanding | 10,301 / 10,830 / 10,867 | 9,958 / 10,755 / 10,813 |

## Wrong guesses and rejected designs

- The first fix of `PATCH` reserved the declared length before reading the body. That bounded memory, and let slow uploads hold the capacity.
- Slots for slow clients alone made AXFR worse, because they admitted more exports of 10 MB and 10 scans each.
- The lookups were first sent by a goroutine of the driver, whose latency included the wait behind a thousand busy clients.
- Not built: spooling a response to disk, which takes gigabytes for each slow secondary of a registry; and ending slow transfers when
  others wait, after which a secondary on a thin link might never finish.
- Not built: waiting, instead of 503, when the buffer for bodies is full. Partial bodies would wait for each other.

## Any number of slow readers

With 32 slots for slow clients, the 49th slow secondary blocked every full transfer, and the 37th slow API client every export. A client
at 300 KB/s never counted as slow at all, because no single write took 250 ms. The limit was low because each export held a page of
4,096 names, 1 MiB of held records and a run of 512 KiB while it waited.

- A client is slow once its writes add up to 250 ms.
- Large pages and held records come from budgets of the process. Without them an export reads pages of a quarter of the size, and holds
  nothing back. Runs start at 128 KiB, and batches have 256 records. The HTTP port limits a socket's unsent bytes, as transfers did.
- 256 slow full transfers and 256 slow exports may run. Beyond that, a stalled client is disconnected if another request waits. Those
  that have a slow slot are never disconnected, which answers the earlier objection that a thin link might never finish.

With 200 slow readers and the higher limit alone, the axfr workload peaked at 811 MiB, and with the budgets and shorter runs at 588.
With real clients on one gateway and 300,000 names, a `dig` that was started directly after the stalled ones completed as follows:

| Stalled `dig` processes | Time of the transfer, s | Of the next one, s | Disconnected | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| None | 1.9 | | 0 | 175 |
| 200 | 6.9 | 1.8 | 0 | 527 |
| 400 | 19.3 | 1.7 | 129 | 614 |
| 60, before the change | 3.0 | Nothing within 40 | 0 | 383 |

A single client loses nothing. With 1 M names on 4 cores, alternately, an export took 1.20 / 1.27 / 1.25 s before and 1.17 / 1.26 / 1.04 after,
an AXFR 2.8 / 2.6 / 2.6 and 2.8 / 2.5 / 2.5, and an export through the API 1.25 / 1.14 / 1.29 and 1.31 / 1.17 / 1.26.

My first limit for a stall was 750 ms. It disconnected 95 ordinary IXFR clients in one run, which were short of CPU time; 1.5 s gave 17
and 21. Not built: a spool on disk, as before; and streaming the changes of an IXFR, whose segments may be trimmed meanwhile.

## Concurrent imports

The rate seemed to halve, from 2.0 to 1.1 imports/s. Most of that was the driver: its 2 s at the usual concurrency ran on a new cluster,
before any compaction. Two clients sustain 1.4 for 20 s, so the usual rate of this workload is now taken from 10 s. Memory peaked at 400 to
560 MiB in every run. That change lowers the bar of the goodput check, so here are both ratios of overloaded to usual rate: 0.55 to 0.63 in three
runs before the fixes below and 0.71 in one after them against the first 2 s, and 0.75 in one run after them against 10 s.

The unknown outcomes were real, and appeared again when each sync was delayed by 20 ms on average, with stalls of up to 500 ms. The leaders
had resigned 27 times in 18 s of an ordinary run: heartbeats wait behind the loads, so every leader found its quorum late, and each election
then waited for the same disks. With delayed syncs, on 3 cores:

| Build | Slowest load of each run, s | Failed imports |
| --- | --- | --- |
| Before | 10.3; 12.6 | 0; 1 |
| A timeout of 12 s in place of 4 for the catalog | 8.8; 20.5 | 0; 0 |
| Never resigning, as an experiment | 3.9; 4.4 | 0; 0 |
| That timeout, and a second more of lateness during an import | 3.6; 8.4; 3.9 | 0; 0; 0 |

So few failures cannot show that none remains. I had first suspected the window, whose latecomers take the queue for their base latency.
Its size stayed near 500 KB, though, and a smaller window with a target of 150 ms left the p99 at 2.8 s and the rate at 1.2.

## What remains

- Beyond the limits for slow clients, an ordinary client that stalls for 1.5 s is disconnected too. Clients that never stall so long, which
  is above about 43 KB/s, keep their regular slots until they finish.
- A burst of requests still waits in the order of arrival. An export through the API starts with a barrier, and on a busy disk only about
  2.5 of those start in a second: an ordinary export behind 200 slow ones waited over 40 s.
- An incremental transfer holds all its changes, so their number is bounded and their bytes are not.
- An export to a slow client can keep the shared scans, and other exports of that process then read one shard at a time.
- Sixteen authenticated uploads that send 4 MiB and then stall fill the buffer for bodies until their timeout of 30 s.
- Servers do not bound the sum of all imports: each import keeps at least 256 KiB in flight.
- The usual rate is taken from 2 s. When all workloads start together on one machine, it can be lower than the overloaded one, which
  makes that comparison lenient.
- The incoming transfer of one very large zone, and runs of more than a minute, were not covered. The window was not measured between real machines.

## Open-loop updates

All clients above wait for their responses, and so send less when the cluster slows down. At 8 times the rate of 64 such clients, in an
open loop, goodput fell to zero within 6 s for three ordinary workloads. Each front end ran up to 4,096 updates and 1,024 small transactions.
That was more than the cluster completed in 5 s, so all of them took locks, were resent, and timed out. A signed update also read and
signed before any admission. The servers had 2 cores of a machine with a load average above 100, and each figure is one run of 14 s.

| Successes in a second, after the first 6 s | Fixed limits | Congestion windows |
| --- | --- | --- |
| A new name | 26 to 2,384 | 2,742 to 6,939 |
| One name for all clients | 0 to 3,274 | 4,834 to 6,863 |
| A new name with a shared prerequisite | 0 | 53 to 3,233 |
| Two new names | 102 to 1,606 | 187 to 1,329 |
| A new name in a signed zone | 0 | 400 to 552 |
| Two new names in a signed zone | 0 | 153 to 330 |

| Design | Result |
| --- | --- |
| Smaller constants | The right one differs a hundredfold between signed updates on 2 cores and transactions between sites. Not built. |
| Admit as many as completed in the last second | Updates that wait for one unavailable shard would throttle all others. Not built. |
| A window that grows by 2 for a fast update and shrinks by a half for a slow one | In a model with one queue it overshot to three times the target, and kept 81 of 150 writes a second. |
| The same, growing less the nearer an update is to being slow | 144 of 150. Chosen. |
| Return the permit at the response and not after the cleanup | Shared locks piled up: 130 updates a second in place of about 800. Dropped. |
| Slow from 200 ms | Slightly steadier under overload. But when 40 ms were added between the servers, 23% of two-name updates took over 2 s. Dropped. |
| Slow from 400 ms | 1% took over 2 s, as without a window. Chosen. |

**What it costs.** On 8 idle cores, alternately, 512 single updates in flight gave 25,783, 28,541 and 25,228 a second before, and 27,942,
28,438 and 21,081 after; the host took 12 s of CPU time from the last run. A window learns a longer distance by shrinking to its minimum, and then doubles once per transaction. When 250 ms were
added between all processes, 200 two-name updates a second through one gateway completed within 2 s for 32% of a run of 15 s, against 67%
without a window. The window did not open fully in that time. Single writes were not affected. With a shared prerequisite, the rate
still varies widely, because a lease expires before it is acquired once writes are slow.

## The repetition at storage format 3

Seven workloads were added: lookups and transfers over TLS, SIGHUP, updates of a mirrored apex, the hosts of one delegation, undo, and restore.
No process died, no data was wrong, and no rate fell below half. Commit a6faf98 and the new code ran alternately, three times each.

Only signed updates over UDP had regressed, with over twice the lookup p99 and 1.6 times the memory; [update-admission.md](update-admission.md) has the cause.
IXFR, imports, `PATCH` and monitoring also seemed 20 to 30% slower. That comparison was unfair, because the new code had more workloads and so
more busy neighbours. Side by side, in one run each, the old and the new code completed 25.2 and 25.7 IXFRs a second, 1.2 and 1.2 imports, 3.5 and 3.5 `PATCH` requests,
and 3,316 and 3,077 monitoring requests.

Following the manual literally found that `stripedns-pkcs11` could not sign with ECDSA, its default. The conversion from ASN.1 tested the
type of the private key, which a module's key does not have, and the only test used RSA.
