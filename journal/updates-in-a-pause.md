# The updates that missed 2 s when two domains were paused

**Problem.** On [600 servers](cells-on-machines.md), 0.9% to 2.2% of the updates missed 2 s, mostly in the first 3 s of the pause. The target is 0.1%.

## The reproduction

A core of 10 and two cells shared 4 cores, with 300,000 names and 2,500 registry updates a second through the cells. A build logged the waits of each late update, and each election.
**The pause alone cost no update.** The misses appeared once the two servers of a surviving domain were also stopped for 65% of the time, as the host did to one machine of the real core.
The stops lasted 78 ms on average, with an exponential distribution from a seed. With two domains paused, every commit and every election needs those servers.

| Cause | Evidence | Change |
| --- | --- | --- |
| Healthy leaders resigned, because the paused members counted as reachable for a second. | Up to 17 of 20 shards at 0.75 s. The last election ended at 4.25 s. | If one follower answers in time, the others must have been heard within 150 ms. |
| Candidates gave up before the slow voter had answered. | Over 80 campaigns in the worst run, and 11 to 14 afterwards. | The timers add six times the slowest voter's reported delay, up to 0.6 s. |
| Transfers for balance followed the elections at once, and failed. | Writes queued for 0.7 s at the leader. | They wait 5 s if they need a slow member's vote. |
| The congestion window of the lookups shed the reads of signed updates. | SERVFAIL at once. These were 48 of the 48 misses of a run with the other changes. | An update repeats the read until its deadline. |
| Cells sent updates to the slow server, whose latency hardly differed. | Up to 1.9 s before the update started. | A demoted server says so in each response. |
| Each late write searched for the leader by itself, and then waited for its own timer. | Found by reading. | The writes of a shard share one search, and follow a new leader together. |

Other suspects did not show: the gate of a new leader, locks of paused coordinators, and the sequencer's pause, which ends after 0.5 s. The admission windows filled only behind a shard without a leader.
With the popular names at their full rate, one signed name missed 2 s up to three times in a run, because several front ends took turns at its locks. That is unchanged.

## Results

These are the misses among the 20,000 updates from 1 s before the pause on. Other work kept the machine busy. The first two rows ran alternately.

| Build | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 409 | 1,530 | 42 |
| All but the repeated reads | 0 | 117 | 48 |
| All | 0 | 0 | 17 |

**The full size was not run again,** so that these were its causes is an inference. The remaining misses are signed updates that lost a race for a page, and then needed three writes of 300 to 700 ms.

Each change by itself, in virtual time:

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Reachable members | Resignations of two healthy leaders when a third follower stalls | 2 | 0 |
| The voter's delay | Time until 10 shards have leaders, with stalls of 300 ms (8 runs) | 1.2 to 3.6 s | 1.2 s |
| The same | With stalls of 200 ms | 0.8 to 1.8 s | 0.8 to 1.0 s |
| Later balancing | Transfers within 3 s of the failure | 2 | 0 |

The flag of a demoted server and the shared search were not measured alone.

The first version of that search had no bound. In simulator seed 3399 a deposed leader and its successor both confirmed each resend, which sent all writes to the other one again, without end.
A write now follows at most two changes of the leader between two timeouts.

## Three scenarios that passed by chance

The shared search changed the order of messages, and three scenarios failed. With other seeds of the scheduler, they had failed before too.

| Scenario | Failed seeds before | Cause | Now |
| --- | --- | --- | --- |
| `TestSlowServerResignsFromItsIdleShards` | 12 of 24 | The followers replaced the leader before it resigned, so its idle shards stayed. A deposed slow leader now resigns from them. | 0 of 24 |
| `TestLeadershipReturnsInOneTermOnSlowDisks` | 1 or 2 of 16 | A leader with a fast disk resumed its writes during the candidate's sync. Its wait now follows the latency of the writes. | 0 of 16 |
| `TestLeaderOnANoisyMachineStays` | 10 of 24 | Whether a stall counts as noise depends on the phase of the ticks. | Unchanged |

## A cell and the revoker cut off together

Updates paused for 8.5 s when a cell and two servers of the core, with the leader of the metadata group, were paused. The idle catalog shard elected a leader after 2.3 s, which then observed for 3 s before it revoked.
The failure of a data shard's leader now wakes the catalog shard (0.7 s), and every member of the metadata group observes all the time. The pause is **3.9 s** (one run each, a core of 5 and three cells).
