# N131: after a fleet had shrunk, a value and both its mirrors could lie in one group

**Found by** the independent check of the core under faults.

**How it showed.** A fleet shrank from 20 servers to 15 and then 10. An outage of one group then stopped 4 to 12 of 100 zones entirely.

**Cause.** Mirrors lie a third of the shards apart, which separates them only if each group has consecutive shards. Only the first placement ensured that.

**Fix.** While every server is available, the planner swaps the groups of pairs of shards until no group has all three copies of any key. Swaps change
no share and no group. Restoring consecutive ranges instead would move most shards at each change of the fleet.

**Cost.** Up to ten moves for each swap.

**Test.** `TestShrunkFleetKeepsMirrorsOutOfOneGroup`.
