# The failed share of ordinary clients

`status` subtracted every drop of the admission from the failures, so it said 0% while the load generator lost 25% to 45%. It did not count the rate limit either.

## Options

| Option | Why not |
| --- | --- |
| Count all drops | A flood of 100 times the load shows 99% while no ordinary query is lost. |
| Count by verdict: refused names are the flood, refused sources are failures | It is right in an overload, but a flood of forged addresses, or of existing names from other networks, shows as an outage. It remains for a front end without history. |
| Replay a sample of old queries through the gate | It needs a version without side effects of the gate, the rate limit and both filters. |
| **Weight each network's failures by its share of the earlier traffic** | Chosen. The limits decide by network and kind of name, so an ordinary query fails as often as the others of its class. |

None of the rejected options was built. The history is 512 sampled queries, which also tell `rule add` how much ordinary traffic a rule would match.

## What was wrong at first

- The share of nonexistent names averaged in the first period, whose sample was a single network. The estimate was 17% for a true 25%. Each period now weighs by its counts.
- The sample holds only networks that the front end has seen, which an overload treats better than new ones. Four seconds after a start, the estimate was 49% for a true 66%, and 33% for 25% under the rate limit.
  The new networks are now a class of their own, and silent networks are represented by the rare ones. Six runs of each then gave 62% to 68%, and 19% to 25%.
- The kernel filter hid its drops from both this estimate and `top`. It now copies a sample of them to a ring buffer.
- The load generator counts a truncated response as failed, and a resolver pays two more round trips for it, so TC from a limit counts too.

## What remains

A flood that comes in bursts empties a token bucket and loses more than the ordinary queries of its network, which arrive between the bursts. With 100 ordinary
resolvers just above the rate limit, the estimate was 7.3% for a true 1.2%. docs/performance.md has the other figures.
