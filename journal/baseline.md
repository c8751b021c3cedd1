# The baseline

The tag `baseline` is commit 426122a, the first that served, updated and restarted a real cluster. Later versions are compared with
it by passing its binary to `benchmarks/knot.sh`.

Three alternating runs: 5 servers on 5 cores, 2 M names, 4 s per measurement, Knot DNS 3.2.6, on a 32-core AMD EPYC guest with other
work on other cores.

| Measure | `baseline` | Knot |
| --- | --- | --- |
| Lookups per CPU-second, Zipf | 60,430; 59,672; 62,928 | 102,256; 81,354; 86,863 |
| As a ratio | 0.59; 0.73; 0.72 | 1 |
| The same, uniform | 0.66; 0.80; 0.73 | 1 |
| The same, Zipf with 2 domains killed | 0.60; 0.69; 0.69 | |
| p99 at 1,000 lookups/s, ms | 0.88; 1.82; 1.15 | 0.48; 0.58; 0.40 |
| PSS per name after the import, bytes | 978; 804; 798 | 375 |
| Import or load, s | 49; 23; 23 | 18; 17; 18 |

## Commit c717f3b against the baseline

Both builds ran at the same time on different cores of an otherwise idle 32-core AMD EPYC guest: 5 servers on 5 cores each, 300,000
names, `bench run --rotate-resolvers --outstanding 2560 --workers 5 --duration 2s` after a warm-up of 2 s. Every answer was correct.
The builds did not exchange cores between the three runs.

| Measure | `baseline` | c717f3b | Ratio |
| --- | --- | --- | --- |
| Lookups per CPU-second, Zipf | 68,102; 76,679; 75,166 | 88,167; 88,876; 82,823 | 1.29; 1.16; 1.10 |

## Commit 0f118f8 against the release 6ad9bea, the baseline and the peers

The systems ran alternately, three times, with nothing else on a 32-core AMD EPYC guest. No answer was wrong. The load generator was that
of 0f118f8, except in the release's restart runs. The order within a round was fixed: the peer, 0f118f8, the release, the baseline.

### Lookups

`NAMES=1000000 DURATION=3s benchmarks/knot.sh RELEASE BASELINE`, 5 servers on 5 cores. A copy of the script added the steady state: after
the script's light load, 8 s more at 1,000 lookups/s (none for Knot), and then a measurement of 4 s.

| Measure | 0f118f8 | 6ad9bea | `baseline` | Knot 3.2.6 |
| --- | --- | --- | --- | --- |
| Lookups/s, Zipf, thousands | 337; 334; 350 | 273; 345; 330 | 274; 313; 325 | 530; 550; 511 |
| Lookups per CPU-second, Zipf | 89,619; 89,398; 94,177 | 60,780; 78,847; 75,411 | 60,335; 70,356; 73,448 | 115,907; 117,692; 111,519 |
| As a ratio to Knot | 0.77; 0.76; 0.84 | 0.52; 0.67; 0.68 | 0.52; 0.60; 0.66 | 1 |
| Lookups per CPU-second, uniform | 86,076; 85,489; 85,758 | 71,916; 70,713; 72,645 | 63,566; 65,107; 74,025 | 108,930; 106,116; 107,056 |
| Zipf with 2 domains killed | 91,469; 87,097; 83,090 | 69,072; 64,914; 71,922 | 64,717; 55,392; 59,255 | |
| p99 at 1,000/s, 10 s after the import, ms | 0.96; 1.70; 2.24 | 1.38; 0.90; 1.31 | 0.49; 0.54; 0.50 | 0.29; 0.30; 0.28 |
| The same in the steady state, ms | 0.53; 0.61; 0.48 | 0.56; 0.50; 0.46 | 0.49; 0.47; 0.48 | 0.30; 0.29; 0.30 |
| PSS per name, 10 s after the import, bytes | 843; 622; 648 | 341; 553; 330 | 1,216; 1,192; 1,251 | 380; 380; 380 |
| The same in the steady state, bytes | 418; 423; 420 | 326; 327; 325 | 1,217; 1,192; 1,251 | 380; 380; 380 |
| Import or load, s | 3.14; 2.86; 3.30 | 3.68; 3.75; 3.60 | 8.51; 9.74; 8.00 | 4.89; 4.65; 5.03 |

Lookups per CPU-second are 1.13 to 1.47 times the release's, but the peak rate is within the release's range in two runs. Two figures
regressed. Steady-state memory is 29% above the release's, which is 19 MB for each server; the cause was not isolated. The light-load p99
just after an import is 2 to 4.5 times the baseline's, and above the release's in two runs. In the steady state the three builds overlap.

### Updates

`DURATION=4s benchmarks/updates.sh`, with only its first two workloads, on 8 cores. Every update was acknowledged.

| Measure | 0f118f8 | 6ad9bea | etcd 3.7.5 |
| --- | --- | --- | --- |
| Updates/s with 512 in flight | 27,182; 27,620; 29,341 | 21,522; 24,727; 23,710 | 24,160; 21,025; 22,944 |
| As a ratio to etcd | 1.13; 1.31; 1.28 | 0.89; 1.18; 1.03 | 1 |
| p99 with 512 in flight, ms | 32; 34; 32 | 45; 40; 41 | 52; 56; 57 |
| p50 at 20,000/s, ms | 12.5; 12.5; 12.0 | 20.0; 19.5; 17.9 | |
| p99 at 20,000/s, ms | 60; 44; 51 | 47; 48; 44 | |

The goals of twice etcd's rate and of a p99 of 25 ms at 20,000/s are missed, and that p99 is worse than the release's in two runs.
Updates of 1,000 names reach 100,453; 100,709; 111,310 changes/s with 8 clients on 8 cores, which meets the goal of 60,000. One client
reaches 45,000 to 46,000.

### Attacks

`bench attack --domains 1,3 --duration 5s --before 2s --after 1s`, with `--executable` for the release. Both builds got 45% of the capacity
of 0f118f8, which was 268,000; 263,000; 256,000 lookups/s. The release's own capacity was not measured, so its relative load may be higher.

| Attack | Measure | 0f118f8 | 6ad9bea |
| --- | --- | --- | --- |
| Pause | Lookup p99, ms | 4.6; 5.5; 5.5 | 5.5; 10.8; 16.9 |
| Pause | Unanswered lookups, % | 0; 0; 0 | 0; 0; 0 |
| Pause | Update p99, ms | 295; 242; 262 | 29; 295; 418 |
| Pause | Highest read load of a server, relative to before | 2.97; 2.94; 2.99 | 1.57; 1.65; 1.53 |
| Reference flood | Lookup p99, ms | 18.4; 16.9; 18.4 | 79.9; infinite; infinite |
| Reference flood | Unanswered lookups, % | 0; 0; 0 | 0.56; 2.85; 3.50 |
| Reference flood | Updates acknowledged, % | 100; 100; 100 | 99.5; 97.2; 96.6 |

### Restart of 240 of 600 processes

`benchmarks/restart.sh`. The release's `dev` keeps all servers in one session. That of 0f118f8 gives each its own, so servers that
restart in the shell's session get less CPU time, and the `setsid` column is the one with equal priorities.

| Measure | 0f118f8 | 0f118f8, `RESTART_PREFIX=setsid` | 6ad9bea |
| --- | --- | --- | --- |
| Lookup p99, ms | 21; 32; 17 | 47; 51; 66 | 1,278; 786; 803 |
| p99 of the worst second, ms | 41; 147; 31 | 82; 90; 117 | Infinite in all |
| Failed or lost lookups of 240,000 | 0; 0; 0 | 0; 0; 0 | 1,942; 449; 292 |
| Busy cores before the restart | 9 to 10 | 8 to 10 | 6 to 7 in two runs, 8 to 14 in one |

The goal of 200 ms throughout is met in both variants. These runs do not separate the gain of the sessions from that of the servers' code.
The same load keeps about 3 more cores busy than in two of the release's runs; the cause was not isolated. After its third measurement, the
release's script did not finish within its timeout of 75 s, whereas the other runs took 22 to 26 s.

A rebuild of one server raised p99 to 1.24; 1.88; 1.40 times its value before. The release was not measured.

## The first commit with cells

Commit 4bde4915 is the first that answers verified lookups from cells while updates flow. Two commits later, 211c81fd ran a core of 5 servers, two
cells of 5 and the generator on 5 cores of a busy 32-core guest, with 200,000 unsigned names: 10,000 lookups and 200 updates a second for 8 s.
No answer was wrong, every update was acknowledged (p50 6 ms, p99 36 ms), and 0.04% of the cells' reads met a pending key. That is one run, and no measure of speed.
