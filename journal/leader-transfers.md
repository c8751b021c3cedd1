# Leaders that stay

**Problem.** In the run of 600 servers, the core made 30 to 44 leadership transfers in each step of 9 s. Each stalls a shard, and failed the sequencer's pause.

## Cause

The counters of the 18 machines that were not attacked gave three causes.

| Step | Transfers | Cause |
| --- | --- | --- |
| Two domains paused | 30 and 33 | 48 shards elected a leader. Each had a fixed order of substitutes, and the first live one rarely wins, so two thirds moved again 3 s later. |
| The step after one | 44 and 34 | Probably those 48 shards, on their return to the preferred leaders. This evens the load, and stays. |
| No attack on the core, 36 s | 58 on all machines | Partly such returns. Some machines both gave up and regained 8 or 9 shards, which points to resignations after short stalls. The counters cannot prove that. |

## Options

| Option | Verdict |
| --- | --- |
| Let the first substitute campaign first | Not built. With three members left, only the one with the longest log can win, and under load that is an active follower and no standby. |
| Transfer to the first substitute at once | Not built. It makes the same 32 transfers sooner, and the fixed order was not even within a group. |
| **The winner stays unless it leads more than its share** | Built. |
| More late heartbeats before any resignation | Not built. It would slow the reaction to every attack. |
| **More of them only after a stall that ended by itself** | Built. The limit rises from 3 to at most 9 heartbeats for a minute. |

## Results

| Setting | Figure | Before | After |
| --- | --- | --- | --- |
| A core of 10 with a cell, two domains paused, 1,500 registry updates a second | Transfers | 6 | 1 / 0 |
| A core of 30 with three cells, 10,000 a second, eight runs | Transfers, for 24 elected leaders | | 2 to 4 |
| Virtual time: ten stalls of the leader's links, of 140 to 280 ms | Transfers | 3 | 0 |
| A core of 10, whose processes each stop for about 90 ms in every 1.3 s, for 40 s | Transfers | 1 | 0 |

A fleet without cells still gathers the shards of a group at one leader after 3 s, which took 46 to 51 transfers on 60 servers. They share packets and syncs there.

I expected stopped processes to be the noise that matters. They rarely caused a resignation, because a leader reads the queued answers when it resumes. Stalls of the
links do, and on those machines every packet passed a tunnel in user space. A stall beyond the election timeout still changes the leader.

## The scenario of the noisy machine passed by chance

`TestLeaderOnANoisyMachineStays` failed on 13 of 24 seeds of the scheduler. The product and the test each had two faults.

| Where | Fault | Change |
| --- | --- | --- |
| Product | The limit was three times the noise and at least three late heartbeats, so a stall with one late heartbeat changed nothing. | The limit is three plus twice the noise. |
| Product | At nine heartbeats, a new leader could take over 1 s, although no leader survives a stall that long. | The limit is at most seven. |
| Test | Its stalls also held the writes back. A leader without a pending write noticed only a fifth of the short ones. | Four short stalls during writes precede the same ten. |
| Test | All servers ticked at one instant, so four campaigned together and split the vote. 5 of 60 seeds elected late, and one was traced. | Their ticks are staggered. |

It now passes on 100 of 100 seeds, with the same limits. More short stalls alone left 13 failures in 60. A single stall during writes left 2 in 100, whether it lasted 170 or 180 ms.
