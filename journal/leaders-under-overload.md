# Leaders under overload

**Problem.** 600 servers collapsed under 20,000 registry updates a second, with thousands of elections.

40 servers on 4 cores reproduced the elections, with 50 registry updates and 300 lookups a second for each server. They were not timeouts: there was a
resignation for nearly every one. A log line at each resignation showed the cause. The leader's ticks were 50 to 120 ms late and its followers'
about 15 ms, because one server does all the work of leading a group. The leader read its followers' answers up to a second late, saw that they
reached each other in 20 ms, and resigned. Its successor inherited the work, a cold value cache and the front ends' resends, and resigned in turn.

The resends were a second loop. A front end backs off only from a leader that answers other writes of the same shard, and in a large fleet
it rarely has two. So each late write went to three servers every 120 ms, and one of them relayed it to the leader.

## Options

| Option | Verdict |
| --- | --- |
| A longer election timeout | Not built. Timeouts were not the cause. |
| One backoff of resignations for all members | Not built. One good second ends it, and without that rule a moving attack would exhaust it. |
| Never count the leader's own lag | Not built. A leader whose CPU is under attack must still resign. |
| **Discount that lag if the successor lags too, or after a recent resignation** | Built. |
| **The leader answers the resend of a pending write, and every resend delay follows the latency** | Built. |
| **A lagging leader does not warm its cache** | Built. |
| Batch intervals of up to 48 ms while the leader lags | Built and dropped; see below. |

## Results

The three changes were measured only together, for 10 s, alternately with the build before them.

| Figure | Before | After |
| --- | --- | --- |
| Elections | 233 / 242 | 0 / 0 |
| Relayed requests | 68,000 / 74,000 | 2,100 / 1,200 |
| Packets between members | 59,000 / 71,000 | 36,000 / 40,000 |
| Updates acknowledged in time, % | 71 / 71 | 84 / 87 |

With one thread for each server, 80 updates and 600 lookups a second, 216 elections became none, and 68% of the updates became 82%. That is one run each,
and includes the changes of [update-cost](update-cost.md). The price is that a CPU attack which follows the leader causes only one resignation in 30 s. The longest
pause of updates under a CPU attack on two domains was 0.39 s before and 0.47 s after, and under a moving delay 0.93 and 0.95 s, one run each.

Longer batches under overload took the packets between members from 47,000 to 32,000 and the syncs from 13,000 to 8,000, at 33 updates a second for each
server. But the same run had 480,000 datagrams of lookups and transactions, and the share of timely updates fell from 99% to 97% and 93%.

## What remains

A transaction's first write to a shard needs a probe, because the front end's knowledge of the shard's applied index is over a second old in a large fleet. A longer
lifetime would fail writes after a member restarts, since that forgets the request IDs before its log. A relayed read does not return the index.
