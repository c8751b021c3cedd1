# Scheduling the tests

## Problem

CI took 33 minutes on 32 cores. Its six stages ran one after another, the fault suite ran alone, and each of 22 packages linked its own
server binary. Cells nearly double the fault suite. More concurrency alone is no answer, because scenarios that got too little CPU time
have failed CI before ([N172](bugs/N172-fault-scenarios-without-cpu-time.md)).

## Options

| Option | Assessment |
| --- | --- |
| Run the stages at once with `make -j` | Not built. The simulator and the compilers would starve the clusters, as in N172. |
| Admit tests by their mean use of a shared pool | Not built. It wastes less, but what a test gets depends on its neighbors, so a failure does not repeat. |
| Fill idle time with compilers and the simulator at a low priority | Not built. They are about a tenth of the work, and their effect on the clusters' latency was unknown. |
| A network namespace for each job | Rejected. It needs root, and the builds inside tests would not reach the module proxy. The locks of the ports became abstract sockets instead. |
| **One job for each cluster test or other package, on its own cores, the longest first** | Built. The price is the idle time of reserved cores. |

The first dispatcher started jobs strictly in order. It did not backfill, so a few cores were idle while the next job waited for its last one.
Jobs of more than 4 cores start first, because later they would make many cores wait.

## What pinning and tmpfs would have weakened

- `dev` divides the visible cores among the servers, so a pinned server has 2 threads and one UDP worker, where it had 6 and 3. The `threads/`
  and `race/` jobs set `GOMAXPROCS=32` to keep that case. The other cluster tests no longer have it.
- On tmpfs a sync takes no time, which hides the window between a write and its sync. The binary gets a delay of 1 ms through the build
  overlay. The binaries of earlier releases get none. `test/storage` and `test/writes` stay on the disk with the unchanged binary.
- Each job has its own session. Linux divides CPU time among sessions first, so in one session all load generators would have one server's share.

## Assertions on speed

A search for elapsed times and rates in the assertions found that nearly all already use virtual time, or are lower bounds. None was replaced.
`TestEveryKindOfAnswerTakesOneRoundTrip` counts round trips of 200 ms by the real clock. The simulator runs neither the listener nor the
read loop, so a test in virtual time would be less strict. It gets 4 cores of its own.

## Findings

- The known-bug case of N317 was inconclusive whenever the command's timeout interrupted a read of the catalog, because that error has no
  count of shards. Nothing showed that while an inconclusive case passed. It now reads the last count of the progress, with the same threshold.
- With one cell, on 2 cores of a busy machine, 64 of 68 scenarios passed at once, with 0.7 to 2.0 cores in use. No history broke a promise.
  The two with narrow zones cannot have cells, and that of `shard recover` had to stop the cells first.
- `TestRelayedReadsDuringPacketLoss` with a cell has 27 processes and about 1,400 packet rules. It saturated 2 cores, and did not become healthy in
  2 minutes. It passed on 4 cores, and gets 8. The two scenarios with 60 servers passed twice each on 4 saturated cores, in 35 to 100 s, and get 12.

## Where the time goes

The first whole run had 700 test jobs, and all passed. It took 15 min 25 s on 32 cores, after 23 s of builds with a partly filled cache.
The last six jobs ended within 3 s, so there is no tail.

| Jobs | Count | Reserved core-seconds | CPU seconds |
| --- | --- | --- | --- |
| The fault suite | 75 | 7,218 | 3,965 |
| The same with a cell | 65 | 6,286 | 3,939 |
| Other clusters, on tmpfs and on disk | 282 | 5,842 | 1,944 |
| Race detector | 94 | 3,090 | 1,831 |
| Known bugs (the CPU time omits the scripts' clusters) | 38 | 1,984 | 347 |
| Slow syncs | 11 | 1,950 | 843 |
| Unit tests, simulator, fuzzing and linters | 135 | 1,923 | 1,280 |

The CPU time alone would take 7.5 minutes, and the reserved cores take 14.7. The difference is the slack of each cluster, and tests that wait
for timeouts. The estimates then gave each fault scenario a third more cores than its mean use, which reserves 4% less.
A margin of a fifth would save only another 1%, and so would a single core for the tests that mostly wait. Both were rejected for the risk of starvation.

## A pool for the jobs that wait, and backfilling

With 796 jobs the run took 953 s, after 27 s of builds. The jobs reserved 29,060 core-seconds and used about 13,000, so neither the builds nor a tail mattered.
The table has the times of a model of the dispatcher, which was given that run's durations. It overestimates that run by 17 s.

| Change | Model, s |
| --- | --- |
| None | 970 |
| 54 cluster tests that use at most 0.4 cores share a pool of 6, eleven at a time. Four single-threaded packages get one core. The estimates are current. | 874 |
| A job that fits passes a waiting one of up to 4 cores. | about 860 |

The light jobs took 1,111 s and 214 CPU seconds, so over 3 cores of the pool stay idle, where each job had 2. With six at a time on 3 cores, each passed three times. They keep their two threads. The tests of faults, floods
and known bugs keep their own cores, because their load comes in bursts or is not counted. Sorting all jobs by width would save 5 s more, but would run only fault scenarios at first.

The first whole run with the pool took 970 s, while other work shared the cores. The 116 jobs that ask for more than 2 cores all passed on 2 at commit 93dc2854, without `CI`, in eight parts that ran side by side.
