# What an update costs

**Superseded by [write-path](write-path.md) and [write-batching](write-batching.md).**

All figures: 5 servers, a gateway and the generator on one 8-core VM, 200,000 names, 7 s per run, one run each. A wake-up costs
about 100 us there, and a sync of batch and marker 2 to 6 ms under load.

**Problem.** The first loop synced in line: input, Ready, sync, send. At 20,000 updates/s it had p50 86 ms and p99 434 ms with the
loop under half busy. An update crosses six loops (request, fetch, fragments, append, commit, report), and waited at each for
someone else's sync. The profile was flat: nothing above 8%.

| Change, cumulative | p50 / p99 ms at 20,000/s | CPU-s in 7 s |
| --- | --- | --- |
| Sync in the loop | 86 / 434 | 37.0 |
| Sync beside the loop; only votes and append acknowledgements wait; 1 ms between flushes above 1,000 writes/s | 48 / 188 | 38.4 |
| Truncate the log as soon as all members have it; sync applies lazily | 32 / 84 | 37.1 |
| The same with 4 threads a process, not 2 | 31 / 86 | 39.5 |
| The same with GOGC=400 | 36 / 100 | 38.9 |

Early truncation matters because entries that are deleted within a second never leave the memtable. It also cut PSS during the run
from 831 to 545 MiB. More threads and less garbage collection were wrong guesses.

**Two details of asynchronous syncs.** Raft is told at once that entries are stored, so it may apply committed ones; their effects
follow them in the write-ahead log. And a vote request waits for the sync, although the library would send it: with 5 voters a
candidate can win on 3 other votes, crash before its term is durable, and lead the same term twice.

**Low rates are the expensive ones.** 500 updates/s cost 3.2 cores, because each update is about 24 messages and 10 syncs that
share nothing. On a server with one core that tripled the lookup p99, so flushes are 3 ms apart while lookups are busy. A plain
cap on the flush rate was rejected: one client in sequence needs 4 flushes per update and would fall to 60 updates/s.

**Idle cost.** Groups go quiet, which left Pebble's 100 ms compaction ticker as the main waker: 0.5% of a core with it, 0.11%
without (600 servers on one machine).

**Elections under starvation.** 600 servers on 4 cores never became healthy with a 300 ms timeout. The timeout now grows with the
lateness of the server's own ticks. A maximum was rejected for an average, because under a moving pause attack every server would
have been late once, and none would campaign.

**Slow leaders.** The first rule used the last measured round trip and Raft's own transfer. Longest pause of updates with two
domains attacked, before and after measuring the age of the last echoed heartbeat instead, and sending the order to campaign
without waiting for the successor's acknowledgement (different machines, one run each): 200 ms delay 1.6 s, then 0.74 s; 50% loss
1.09 s, then 0.72 s; 10% loss 0.88 s, then 0.30 s. Halving the election jitter and ignoring a single late tick made no clear
difference to a moving pause (0.68 and 0.70 s against 0.88 and 0.56 s), and a small one under CPU starvation (0.49 and 0.49 s against
0.44 and 0.36 s). A moving kill stays at 0.9 to 1.25 s: a restarted server waits 1 s for the confirmation of its disk when 2 peers
are down.

**Twice etcd's rate is not reached.** With the servers on 8 cores of their own, 512 in flight give 0.9 to 1.0 times the Put rate of
etcd 3.4.16. The cores are 80% to 90% busy, at 220 to 350 us per update over five servers. An update does more than a Put: TSIG,
a fetch of the old fragments, a second write for the reduction, and a wait for 3 applies. The profile of one server: system calls
19%, Pebble's memtable 11%, CBOR 9%, allocation 8%, compaction of the RAM table 6%, the log line 4%. One run each, against 17,800 and
20,600 a second unchanged: no linger 16,300; 4 threads 17,400; no log line 17,200; a 1 MiB memtable 19,700. With 2,048 in flight
the rate is 28,500 to 32,500.

**Where the bytes go.** Five servers with 120 shards took 33 updates/s each, and a build counted the encoded size of every message. The
figures are bytes on the peer streams for each update, from one run.

| Part | Plain | Registry |
| --- | --- | --- |
| Notices, which accompany each heartbeat and commit | 4,900 | 6,900 |
| Raft heartbeats, their responses and reports | 1,400 | 1,600 |
| Journal records in log entries, to four followers | 1,800 | 5,100 |
| Values and locks in log entries | 1,100 | 6,300 |
| All traffic | 12,000 | 25,300 |

An update caused 35 to 40 heartbeats, because each shard that was written recently sends its own. A notice took 117 bytes, mostly five disk
positions that are equal for all shards of a group. From format 3 on, a flag replaces positions that equal those of the envelope's previous
notice. Three alternating runs, with a few unrelated commits in between: 12.1 / 12.3 / 12.7 KB became 8.1 / 8.1 / 8.2 KB, and for the registry
27.0 / 26.4 / 26.7 KB became 20.6 / 21.1 / 20.9 KB. The capacity with 120 shards rose from 19,500 / 19,600 / 19,700 to 21,400 / 23,100 / 20,800
updates/s. The remaining steps are one heartbeat for each group, and a smaller journal.

The profile at capacity with 240 shards is flat: the storage loop takes 61%, system calls 15%, allocation 10%, Raft's `Step` 7% and
Pebble's memtable 5%. With 512 updates in flight a shard has only a few, so they rarely share a log entry.
