# The load generator and its verifier

## Problem

Every figure comes from one tool, which must check each answer at hundreds of thousands of lookups a
second, on a zone of 40 M names, from several machines, and on a cluster that earlier runs changed.
All numbers here are from a busy, shared 32-core machine, one run each.

## Verification

| Option | Result |
| --- | --- |
| Record the history and search it afterwards (porcupine) | Not built for load: memory grows with the lookups, 2 M a second at the target |
| Require increasing sequence numbers per name | Rejected by reasoning: concurrent updates, and those with unknown outcomes, can apply in any order, so it reports correct answers as wrong. Sending one update per name at a time avoids that, but cannot load a hot name. |
| Distinct values, and the pairwise order test for registers | Chosen. Two times per value, no search, and no memory for names that were never updated. Equal to porcupine's verdict on 10,000 random histories. |

A value carries its run, its sequence number and a checksum, so a later run or another generator can
tell it from garbage without a table. Values of earlier runs count as written before the start. That
catches a stale answer on a rerun, at the price of a false report if an earlier run's update applies late.

With uniform updates and Zipf lookups, few lookups would meet a recent update, and a server that
drops updates could pass. Hence the lookups of just-acknowledged names and the final check.

## Cost

The first version had a reader goroutine per socket, and a sender that slept at least 50 us.

| Against Knot on 2 cores | Reader goroutines | The sender polls; kernel timestamps; 150 us minimum sleep |
| --- | --- | --- |
| Generator cores at 10,000/s | 0.93 | 0.45 |
| Generator cores at 100,000/s | 1.9 | 1.45 |
| us per lookup, closed loop | 14 (2 workers) | 6.7 (1 worker) |

The changes were not measured apart. Against stripedns, one core sends and verifies 217,000 lookups a
second; the profile is flat and mostly in the kernel, which charges loopback delivery to the sender.
A closed loop at first used one polling thread per core: 6 cores for 512 slow updates. With one thread
per 512 outstanding requests and a growing sleep it uses 0.6 cores for 7,000 updates a second.

## Attacks

- All servers share 127.0.0.1 and also send from ephemeral ports. Polling `/proc` for a target's ports
  would let new connections escape, so each server gets its own group ID, which nftables matches.
- Packets are marked on output and dropped on ingress. A drop on output returns EPERM to the sender,
  which a real network never does.
- The kernel has neither netem nor nftables' queue statement, so delay is a TAP device and a relay.
- The slow disk is a loop device per server, so that throttled writes cannot hold up a shared journal.
  In 3 s its targets synced 7 times, and the other servers 450 times.
- The kernel's drop count understates a flood: 24% where the server discarded nearly all the rest
  after reading it. The flood now also counts responses.
- Reads per lookup were first divided by the generator's lookups. That charged a flood's own reads to
  them and showed a cascade (5 to 13) that was not there. The divisor is now the servers' lookup counter.
- With 50 servers on 6 cores, the generator fell up to 750 ms behind its schedule, and the p99 showed
  that delay. At a higher priority it is at most 28 ms behind. The p99 without an attack did not improve
  (129 ms, then 180 ms): the delay moved to the servers, so 50 of them need more cores.
- One run had no update acknowledged for 7 s, with no election and almost no syncs, and 4 reruns did not.
  The report now has the longest fsync outside the cluster, to tell a stalled disk from a fault.
