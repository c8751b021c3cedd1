# Where background services run

**Problem.** The sequencer, the follower and the key maintainer ran on the leader of the metadata group. Leadership needs only TCP within
one group, so a leader that received no UDP stopped serials and transfers. `TestSerialsContinueBesidePartlyConnectedServers` fails on
a6faf98 after 131 s, and now passes in 32 s with two such servers.

| Option | Assessment |
| --- | --- |
| Transfer the leadership | Not built. The preferred leader takes it back, and one failing service would move all others. |
| A lease in the catalog shard | Not built. It needs a write for each renewal, and holding it proves no progress. |
| Move on every stall | Not built. One dead primary would restart the follower every 5 s, and abort the transfers of other zones. |
| The member with the fewest stalled subjects runs the service | Chosen. |

The controller is stalled when a step fails or its poll reaches no quorum of a shard. One unreachable server does not count: a dead server
would then move the controller again and again, and each move restarts the timeout after which that server is replaced.

Sweeps belong to shards, so followers now sweep too, in two of every four passes.

**What went wrong.** The audit's metric was still reported only by the leader, and so stayed 0 when another member audited. An upgrade
test found that. The rule runs in the [concurrent seeds](concurrent-seeds.md).

## Five instances after a start

`TestOutgoingTransfers` sometimes saw serial 3 after one update. When a whole group started, no member had the others' states yet, so all five ran every service for
about a second. Competing sequencers are safe, but can add a serial without changes. My first measurement missed this, because its clusters took longer than that to start.
A member that has just become eligible now waits for one exchange of states, unless it leads the group.
