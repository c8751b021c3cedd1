# Pacing rebuilds and catch-ups

**Problem.** While two of five members rebuilt or caught up at 45% load, lookup p99 was 3 to 30 times that with the two down.

**Wrong signals.** Pauses derived from the standing queueing delay gave 36 ms against 48 to 63, with 5 ms for two down. The mean age of peer
datagrams failed too. It excludes the wait for a tick, and a busy read loop lengthens its tick, so the age stayed at microseconds even while queries
were dropped. The lateness of the read loop's wake-ups does separate the cases: 60 to 150 µs with a spare core, and 250 to 1,900 µs on the survivors.

**Causes,** from profiles and execution traces of a survivor with one core:

| Cause | Evidence | Change |
| --- | --- | --- |
| Pages take what is left of the core. | 16% of it, in bursts of eight pages | The source spaces the pages of all receivers. |
| Growing page buffers cause garbage collections. | Two a second, each with 30 ms of marking | Pages are built in pooled buffers. |
| A catch-up peaks after its end, when all members reduce the backlog. | 150 ms and more, from the second in which the cluster became healthy | Reduction keeps up with the writes, and the rest is paced. |
| All shards catch up at once. | By reading the code | Catch-ups share the four slots of rebuilds. |

**The receiver waits, and not the request.** A queue at the source would outlast the timeout of a page, whose retries would lengthen it. The
source answers at once, and returns the end of its accumulated pauses, which works as a reservation.

**The floor.** Five servers on one core each of a noisy virtual machine, 1 M names of the registry workload, one run on each of nine machines.
The figures are p99 relative to that with the two down. One paced machine was overloaded before the event, and is omitted.

| Share of a core | Rebuild | Seconds | Catch-up | Seconds |
| --- | --- | --- | --- | --- |
| Unlimited, with pooled buffers | 2.5; 2.7; 3.8 | 10 to 14 | 1.4; 3.2; 4.7 | 3 to 4 |
| 5% | 0.4; 1.1; 1.8; 1.9; 2.7 | 11 to 15 | 0.7; 0.7; 0.8; 0.9; 1.5 | 5 to 8 |

On a quiet machine with 1.5 M names, alternately, the ratios for a rebuild were 1.86, 1.83 and 2.55 before, and 1.29, 1.14 and 1.33 after. For
a catch-up they were 6.1, 3.3 and 5.6 before, and 1.12, 1.61 and 1.35 after. The goal was 1.25.

**No gain.** A quarter of a receiver's profile was the read of its own, still empty, key range. Without it, 400,000 names took 1.2 to 1.4 s
of CPU time, as before.

**Not tried.** A thread with idle priority would use exactly the spare time. But it would hold one of the Go runtime's processors and
Pebble's locks while it starves.

**Shared cores.** With the three survivors on two cores of a busy machine, the ratios were 0.2, 2.4, 2.1 and 0.5 for a rebuild, and 1.2, 1.0 and
1.1 for a catch-up. The p99 with two down varied from 9 to 76 ms by itself. A survivor's profile showed 0.23 s in 5 s for the pages,
including their encoding and sending, so the floor holds, and only a lower one could reduce the effect.

## Exports and renewal

Each scan of a shard paused by the queueing delay of its sources. Adding the lateness to that signal only lengthened an export from about 0.95 s
to 1.2 s, because 17 scans run at once, and the exporting server, which does most of the work, had no say. One `overload.Pacer` for
each task now adds the pauses up, by the higher of the local lateness and that of the sources. Five servers shared 3 cores at 45% load,
with 300,000 names. The figures are lookup p99 in ms:

| Build | No background work | Export | Seconds for one export | Renewal |
| --- | --- | --- | --- | --- |
| Before | 7.7; 37; 4.0; 6.4 | 76; 123; 62; 49 | 1.2; 1.5; 0.8; 1.0 | not measured; 113; 60; 51 |
| Paced | 14; 4.5; 8.2; 4.4 | 38; 20; 28; 17 | 3.4; 2.5; 3.4; 2.9 | not measured; 37; 58; 22 |
| Also steps of 256 values within a page | 11 | 39 | 3.7 | |
| Also only one scan at a time | 5.1 | 15 | 3.2 | |

The last two did not change the ratio, and one scan at a time would make a small zone wait for 1,200 round trips. The renewal was started by a
longer validity, which the product does not pace, since the old signatures may be about to expire. The measured build was patched to pace it.
The paced runs applied about half as many writes.
