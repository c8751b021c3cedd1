# The packets and the CPU time of a write

**Goals.** Five servers were to take twice etcd's rate of replacements. A core of 60 was to take 20,000 registry updates a second for 1.5 ms each, and 100,000 at its peak.
[update-cost](update-cost.md) and [narrow-zones](narrow-zones.md) list the earlier attempts.

## The packets of an update in a core

A core of 10 with one cell of 5 took 1,500 registry updates a second, with two domains stopped and an MTU of 1,500. That is near the target's rate for each server.
A build counted the messages between members. The figures are for each update, from one run each.

| | Before | After |
| --- | --- | --- |
| Bytes of log entries | 2,030 | 1,320 |
| Appends with entries; with only a commit; acknowledgements; reports | 1.9; 2.4; 2.2; 1.6 | 2.0; 2.4; 2.2; 1.9 |
| Heartbeats with their notices and responses; fetches with their replies; pings | 1.6; 1.1; 0.02 | 1.6; 1.0; 0.02 |
| TCP segments that hold all those | 4.2 | 3.5 |
| Segments to the stopped members | 0.19 | Under 0.01 |
| TCP segments without data, on all connections | 1.7 | 1.6 |
| Payloads to the cell | 2.3 | 2.7 |
| Write datagrams and datagram pings | 3.7 | 3.7 |
| Read datagrams | 4.9 | 3.2 |

The fewer reads, and a part of the fewer bytes, come from keeping NSEC3 records only in their pages. The messages between members cost little by themselves, because about
six share an envelope. Their bytes made three of the four segments.

| Change | Gain by itself | Verdict |
| --- | --- | --- |
| Entries of 1 to 16 KiB as S2 blocks | 31% fewer bytes in 13,480 recorded entries, for 4 µs each | Built |
| Zstandard at its fastest level | The same size for 52 µs | Dropped |
| Compression with the shard's last 256 KiB as history | 58% fewer bytes | Not built. It needs state for each connection, and saves one further segment of 20. |
| Only pings to a peer that has been silent for 2 s | The row above | Built |
| Sharing write datagrams with 36 leaders | 0.7 datagrams by calculation, for 8 ms | Not built |

Values with a hint were 35% of the logged bytes, the journal 27%, the sequencer's history 12% and pages without a hint 10%.

## The timers of a write

With spread leaders, a front end sends too few writes to each for its datagrams to wait. The only timers are the leader's batch of 16 ms and the loop's linger of 1 ms.
A core of 30 with three cells of 5 took 10,000 registry updates a second on 32 idle cores, with two domains stopped. Each row is one run.

| Setting | CPU µs | TCP segments | Syncs | Mean round of writes, ms |
| --- | --- | --- | --- | --- |
| Unchanged | 1,474 / 1,403 | 15.5 / 15.6 | 0.41 / 0.39 | 64 / 62 |
| No linger | 1,439 | 16.9 | 0.51 | 51 |
| A linger of 3 ms | 1,355 | 15.1 | 0.38 | 62 |
| Batches of 4 ms | 1,493 | 17.2 | 0.56 | 54 |
| **At least 8 ms between two syncs** | 1,353 | 15.7 | 0.22 | 57 |

Shorter timers save about 10 ms for a tenth more packets, and the core of 600 servers was short of packets, so both stay. The sync overlaps the wait for the cells, so pacing it is free.
Only a core with cells does so.

## A core of 60

Sixty servers without cells took 20,000 registry updates a second on 32 idle cores, with two domains stopped and 200,000 names. The builds ran alternately, and acknowledged every update.
The new one also keeps NSEC3 records only in their pages, and has the new sequencer.

| For each update | 2f04df9 | Now |
| --- | --- | --- |
| CPU µs, against a goal of 1,500 | 1,293 / 1,212 / 1,197 | 1,120 / 1,137 / 1,133 |
| TCP segments | 6.1 / 5.4 / 5.5 | 4.0 / 4.0 / 4.0 |
| Bytes on streams | 6,040 / 5,080 / 5,110 | 3,620 / 3,620 / 3,610 |
| p50; p99, ms | 63 / 43 / 38; 410 / 270 / 217 | 46 / 46 / 44; 287 / 279 / 258 |

**The peak of 100,000 is not shown,** because it needs about 60 cores. With all 60 servers on 28 cores and 4,096 updates in flight, the cores were saturated at 16,200 / 18,400 / 18,800 a second,
and 1.6% to 3% of the updates were not acknowledged within 2 s. The peak needs 8,300 a second of each of the 12 groups. One group with 10 shards and 2,048 in flight took
28,600 / 29,100 / 28,600 on 20 cores, and 16,200 / 16,500 / 17,300 while it fed 18 cells of 5 on 30 shared cores. One storage loop in each server therefore suffices. By projection the
core takes twice the goal, but a front end of 12 groups shares fewer datagrams.

## Five servers against etcd

**Twice etcd is missed, and the rate is that of 2f04df9.** The systems ran alternately on 8 idle cores, with 50,000 names, 512 updates in flight, and 4 s after a warm-up of 2 s.

| Updates/s | Three runs | CPU µs |
| --- | --- | --- |
| etcd 3.7.5 | 23,400 / 25,100 / 24,600 | 303 / 281 / 287 |
| Replacements, 2f04df9 | 24,500 / 22,600 / 23,000 | 259 / 282 / 274 |
| Replacements, now | 23,500 / 23,700 / 23,000 | 275 / 272 / 276 |
| The same in a narrow zone | 31,700 / 29,900 / 31,000 | 189 / 211 / 194 |
| The registry mix, 2f04df9 | 9,200 / 9,200 / 8,600 | 795 / 799 / 843 |
| The registry mix, now | 10,000 / 10,700 / 10,300 | 728 / 682 / 711 |

Without a warm-up, etcd took only 11,000 to 13,000, which first made the ratio look like 1.4.

**The limit.** The servers keep 6.5 of their 8 cores busy, so twice etcd needs 135 µs for an update, summed over the five. About 80 of the present 275 µs are paid for the many log
entries, each of which holds 1.3 updates, as the narrow zone shows.

| Part | Share of the CPU time |
| --- | --- |
| Storage loop: evaluating 7, applying and reducing 9, the Raft library 9, acknowledging 3, sending 4, the rest 15 | 47% |
| The update's goroutine, and the loop that receives datagrams | 19% |
| Pebble and the syncs | 13% |
| Other sockets | 8% |
| The scheduler, the collector and the sequencer | 13% |

No function outside the kernel takes over 3%. One log for several shards would give 1.3 times etcd. Twice would also need the front end, the sockets and the scheduler at half their cost.

| Option | Result |
| --- | --- |
| A flush skips the leaders that only wait for answers; the sync starts before the sends | Kept. The loop's share stayed at 47%, so the gain is below what a profile resolves. |
| Prefetch the state of all replicas that an envelope addresses | Dropped. I took the cost of an entry for cache misses, but handling input fell only from 9.0% to 8.9%. |
| No linger, or 0.4 or 2 ms; four threads | Within the spread of 15% between equal runs |
| Several storage loops in a server | Not built. A loop is 60% busy while the cores are 80% busy, and each further loop would divide the packets and syncs that the shards share. |
