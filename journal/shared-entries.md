# Several writes in one log entry

**Problem.** Each update was a log entry of its own, which repeated the journal's counter of up to 512 bytes. The goal was three times the rate of etcd.

| Option | Verdict |
| --- | --- |
| Merge the queued updates into one batch write | Not built. One resend or receipt would fail the whole batch. |
| **Evaluate each write by itself, and join the results in one entry** | Built. Each write keeps its request ID, result and receipt. One that touches a key of an earlier one starts the next entry. |
| No goroutine for each update | Not built. A prototype gained 1.09, and needs a second path through the planning of an update. |
| The Raft log as the journal | Not built; see [journal-keys](journal-keys.md). |

The evaluator modifies a counter of its own entry in place. In a shared entry a canceled write would thereby change an earlier one's value, so the leader
copies it. The journal also took the changes of one entry for one update, which would have hidden a change beside a new serial.

5 servers on 6 cores of a busy machine, 50,000 names, 512 updates in flight for 4 s, alternately. No secondary was following.

| Updates/s | 10 shards | 120 shards |
| --- | --- | --- |
| etcd 3.7.5, beside the runs of that column | 21,200 / 17,400 / 23,300 | 16,600 / 17,400 / 21,600 |
| Replacements, a6faf98 | 21,200 / 19,900 / 23,300 | 15,700 / 16,100 / 13,700 |
| Replacements, without shared entries | 21,200 / 21,900 / 22,200 | Not run |
| Replacements, with them | 24,900 / 25,300 / 23,600 | 14,300 / 15,500 / 13,800 |
| The registry's signed mix, a6faf98 | 7,000 / 5,800 / 5,100 | 4,900 / 3,600 / 3,900 |
| The same, with shared entries | 7,900 / 6,500 / 6,400 | 4,500 / 4,000 / 3,900 |

**The goal is missed.** With 120 shards, a flush has about one write for each shard, so little is shared, and the more frequent pauses of the
sequencer probably cost what it gains. The cost there is per Raft group. A further gain needs one log for all shards of a group.
