# Who fans out

**Superseded by [relay](relay.md).**

**Problem.** In a large fleet a front end's datagrams carry one read each, so a lookup costs 6 of them.

- **A, direct:** the front end reads from 3 members.
- **B, delegated** (`delegate_lookups`): it asks one member, which lingers up to 4 ms and reads from 2 of its few
  partners. A timeout or refusal falls back to A, so B adds no safety rule.

## Measured

Real processes sharing 5 cores, 200,000 names, Zipf 1.0, 3 s per run, A and B alternately.

| Servers | Load | Lookups per CPU-s, A; B | p50 ms, A; B | Peer datagrams per lookup, A; B |
| --- | --- | --- | --- | --- |
| 30 | 30,000/s | 7,132; 7,469 | 0.7; 3.7 | |
| 30 | 30,000/s | 7,359; 7,137 | 1.1; 3.9 | 5.0; 3.3 |
| 30 | 45,000/s | 12,420; 11,278 | 5.6; 6.5 | 2.9; 2.5 |
| 30 | 45,000/s | 10,393; 9,897 | 2.1; 5.0 | 3.9; 2.8 |
| 30 | 4,000 outstanding | 41,290; 37,293 | 16; 19 | |
| 100 | 2,000 outstanding | 9,557; 8,325 | 36; 41 | |
| 100 | 8,000 outstanding | 18,438; 14,762 | 78; 96 | |

The prediction was a gain of 1.5 times or more for B. It sends fewer datagrams, but saves no CPU time. Two likely
reasons: process wake-ups set the cost, and B's linger timer and extra hop add some; and once cores are
saturated, queries queue at the front end, so A's datagrams fill by themselves.

## Under attack

`bench attack` with 15 servers on 4 cores, 7,200 lookups/s, at about half of the CPU time:

| | Direct | Delegated |
| --- | --- | --- |
| Healthy: lookups per CPU-second | 3,640 to 3,710 | 3,460 to 3,700 |
| Attacked: lookups per CPU-second | 3,730 to 4,120 | 3,680 to 4,870 |
| Attacked: peer datagrams per query | 4.0 to 4.9 | 3.3 to 4.0 |
| `pause`: p50; p99, ms | 0.6 to 1.0; 17, 18, 20 | 2.3 to 3.4; 24, 31, 20 |
| `drop --drop 20`: p50; p99, ms | 1.6 to 6.5; 33, 28, 58 | 3.4 to 8.4; 56, 42, 58 |
| `delay`: p50; p99, ms | 1.4 to 5.6; 34, 27, 35 | 6.9 to 17; 42, 60, 66 |

B delegated 64 to 66% of the lookups, since a member of the group reads directly, and 0.3 to 1.3% of those fell back.

With the cores saturated (20 servers on 4 cores, 12,150 lookups/s, 200 updates/s), p99 in ms of three runs:

| 2 domains | A | B | B's fallbacks |
| --- | --- | --- | --- |
| paused | 72, 56, 78 | 92, 48, 106 | 0.6 to 3.7% |
| drop 20% | 121, 111, 164 | 233, 180, 188 | 7.6 to 9.3% |
| delayed | 197, 160, 139 | 242, 229, 217 | 7.4 to 8.1% |

A fallback repeats the work after a timeout, and timeouts are most frequent when no CPU time is spare. B exceeded the
promised 200 ms in 4 of these 9 runs, and A in none. Both answered every lookup, and none wrongly.

**A is the default.** B was not measured where it should do best, with a core per server and over 3,000 lookups/s
each, nor under a flood, which needs cores of its own.

## Full fan-out against Knot

A on 100 servers with 8,000 outstanding reached 0.19 / 0.23 / 0.24 times Knot, at a median latency of 65 ms; the target
is 0.25. With 2,000 outstanding it reached 0.14. In a profile of 30 servers, `sendmmsg` with the wake-ups that it causes
took 35% of the time and `epoll_pwait` 27%.

[fleet-scale.md](fleet-scale.md) has the later figures, with larger batches.
