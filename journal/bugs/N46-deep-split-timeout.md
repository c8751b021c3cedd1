# N46: a deep subtree could never change again between distant sites

**Found by** the independent check of the DNS layer. At a round trip of 80 ms, every update of a subtree got SERVFAIL once it held 20 PTR
records of one IPv6 subnet.

**Cause.** The split made 22 levels of split points, and read their counters in three rounds each. It ran under the deadline of the update
that had found the stripe oversized, and kept no progress. The stripe accepts no change until it is split. A front end also needed one
round for each marker that it had not met.

**Fix.**

- `Propagate` reads the counters of all remaining levels in one round, once a change has passed the first level.
- `ReadRouted` reads all remaining levels in one round after the third. It takes only the markers from that round, because a stripe that is
  read together with its parent's marker may be from before the split.
- A split has its own timeout, and goes on if its update has to give up.

Both speculative rounds ignore a failure, so they make no update depend on a further shard.

**Cost.** A first or last child that changes a second level reads up to three keys for each level above it. Those reads delay the update
if one of their shards has no quorum.

**Tests.** `TestRoundsOfADeepSplitDoNotDependOnItsDepth`, which counted 96 rounds of reads at a depth of 22 before the fix, and
`TestSplitOutlastsTheDeadlineOfItsUpdate`.
