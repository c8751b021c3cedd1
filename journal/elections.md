# Timers across sites, and slow leaders

**Problem.** With 200 ms between domains an import failed. A leader counted as slow when a quorum answered later than 75 ms, so every
leader passed its shard on, for ever.

**What is slow?** A fixed limit cannot tell a wide network from an attack that delays one server. A baseline from the lowest round trip
of the last minutes can, but then a network that really changes is wrong for minutes. The rule now is relative: a leader is slow only
if a follower reports a clearly better round trip to a quorum. That needs round trips between followers, so busy servers ping the
members of their shards once a second. The estimate is the lowest of 3 samples, and a surprising sample is repeated at once. The same
figure lengthens the election timeout and the retry of a page, and feeds the warning of `status`.

**Measured** on real processes with every packet delayed by 125 ms (`bench attack --attack delay --domains 0,1,2,3,4 --delay 125ms`),
one run: an import of 100,000 names took 14 s, and all 1,000 updates were acknowledged, with a median of 4 round trips. The longest
pause, 3.6 s, is close to the 4 s timeout of a write. In the simulator the loss of a leader pauses updates for 0.5 to 0.7 s at 40 ms,
1.0 to 1.2 s at 120 ms and 2.1 to 3.3 s at 250 ms.

**Resigning instead of naming a successor.** A slow leader used to tell the fastest follower to campaign. When its own links are
delayed by 400 ms it decides before any late answer arrives, so it chose blindly, and could pick the other attacked
server. Its backoff also grew to 30 s under an attack that kept returning. Now it tells all followers, and the best connected wins; the
backoff ends once it has led in time. Simulator, 60 attacks of 2 s on the leader and one other member, both changes together:

| Attack | Longest pause before | After | Writes before | After |
| --- | --- | --- | --- | --- |
| 400 ms of delay | 1.25 s | 0.76 s | 2,570 | 5,914 |
| Kill, pause or partition | 0.65 s | 0.65 s | 6,500 | 6,500 |

A moving kill used to cost 0.9 to 1.25 s on real processes, because a restarted server waited 1 s for its peers. The runtime marker
(`restore-check.md`) removed that wait. On real processes on a busy machine, with `--targets leaders --move 2s` for 16 s, the longest
pause is now 0.5 s under kill, pause and a total loss of packets, one run each. Under 200 ms of delay it was 1.0 and 1.5 s (1.2 and
1.8 s for the first release, run beside it), and under 50% loss 1.2 and 1.3 s (1.2 and 2.9 s). Those two miss the goal of 1 s. In the
simulator's traces, detection takes 0.3 s, the resignation crosses the slow link in 0.2 s, and the front end needs up to 0.2 s more to
find the new leader.

Two refinements came from those traces. An estimate stayed high for up to a second after its attack had ended, so pings now go every
150 ms while any estimate is raised; I did not measure that alone. And a heartbeat that the resignation had overtaken renewed the
lease, so that a follower refused to vote for 250 ms: ignoring it took the worst simulated pause from 1.03 to 0.79 s.

**Slow disks.** On a machine whose load made tests time out, shards stayed without a leader for tens of seconds. I reproduced that
with syncs of up to 4 s in the simulator: every vote arrived after the next campaign had begun, since the backoff ended at 2.4 s. An
unbounded backoff would delay the recovery from a long partition. But the term rises only after a successful pre-vote, so terms without
a leader count exactly the failures with a quorum present. The timeout now doubles with each of those from the third.

Syncs of only 80 ms had another failure, which that backoff could not see. A member deferred its campaign by 100 ms, and an election took 160 to 320 ms.
So a voter campaigned just after its vote, and deposed the winner, whose one heartbeat had already reset the backoff. This repeated for up to 8 s.
The timers now add four times the member's last sync. Five real servers were restarted in turn, under updates of two names from 20 clients:

| Variant | Restarts | Slowest update of the median restart, s | Of the worst restart, s |
| --- | --- | --- | --- |
| Before | 80 | 3.1 | 5.3 |
| **The timers follow the syncs** | 80 | 1.3 | 1.5 |
| Also a deferral after each vote, as in the Raft paper; not kept | 80 | 1.3 | 1.5 |

**Removed:** ignoring a single late tick, which had no measured gain (`update-path.md`).

**A stalled learner.** A learner that reached only two sources kept reporting, so it was never removed, and another rebuild waited
behind it. It now stops answering heartbeats while it cannot get a page. My first version passed its scenario by luck: after the
removal the stalled server asks again sooner than the one that waits, and won every race once an unrelated change moved the timers. The
leader now ignores it for 3 s.

**Slowness belongs to a server, not to a shard.** The logs of an attack with 200 ms of delay showed one server resigning from its shards
over a span of 500 ms, because a shard with few writes sends few heartbeats. The first resignation now takes the group's other shards
along. Three smaller changes came with it, each with a scenario that fails without it:

- A follower passes the resignation on to the others, since it arrives over the slow or lossy link.
- A follower drops the heartbeats and appends that the resignation has overtaken. Ignoring them for the timer was not enough, because
  Raft ends a pre-vote at any message of the old leader.
- A follower answers a front end's probe again when it learns of a new leader. That took the simulated pause after a crash from 556 to
  about 505 ms.

Campaigning at once after a resignation, without the random part of a tick, gained about 30 ms in the simulator and was dropped. I had
blamed it for a pause of 3.9 s when the whole network became slow, wrongly: there the new leader resigned before the pings had shown that
every link was slow. A leader whose election was slow now waits a second before it resigns, which took that pause to 2.1 s.

On real processes, alternately with the build before, on 3 or 4 cores of a loaded machine, the longest pause was:

| Attack | Before, s | After, s |
| --- | --- | --- |
| 200 ms of delay | 0.92; 1.08; 1.10; 1.26 | 0.78; 0.98; 0.99; 1.06 |
| 50% loss | 1.03; 1.50; 2.13; 2.25 | 0.70; 0.71; 1.00; 2.06 |

Other runs of the new build had up to 1.8 s under delay and 2.2 s under loss, so the goal of 1 s is still missed in the worst case. The
long pauses are elections that fail two or three times after a prompt resignation. When the attack moves, the quorum consists of one healthy
member and the two previous targets, whose TCP connections are still being replaced. Two attempts did not clearly help, and were dropped:

- Linear retransmission timeouts, also during handshakes: 10 runs, 0.6 to 2.1 s.
- Dropping the pre-votes of a candidate whose last round trip is slow, because it outranks the others and cannot win: 0.6 to 1.5 s in 8
  runs on a quieter machine. I could not write a scenario in which it gains more than 100 ms.

Sending votes and resignations in datagrams, which have no back-off, is the next thing to try.

**The round trip of an election** is now the latest sample, not the lowest of three, and a follower pings as soon as its leader is late.
When the whole network became slow, candidates started again before their votes had arrived, and a write failed in the simulator.

**A later backoff did not help.** Since the long pauses are elections that fail two or three times, I kept the first five retries at 150 to
300 ms. Eight runs at a time, on 4 cores each of an otherwise idle machine, alternately with the unchanged build:

| Attack | Unchanged, s | Later backoff, s |
| --- | --- | --- |
| 50% loss, 15 runs | Median 0.70; 3 above 1: 1.24, 1.98, 2.40 | Median 0.82; 3 above 1: 1.05, 1.16, 1.21 |
| 200 ms of delay, 9 runs | Median 0.97; the worst is 1.13 | Median 1.03; the worst are 1.37 and 2.02 |

It shortens the worst pause under loss and lengthens that under delay, so it was dropped. Votes in datagrams remain the next thing to try.
They would be authenticated by the cluster's shared secret in place of a server's certificate, which is why that is no small change.
