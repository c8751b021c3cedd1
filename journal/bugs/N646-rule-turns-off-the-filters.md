# N646: a rule that blocks a flood turns off the filters for it (open)

**Found by** a tester of floods.

**How it showed.** Ten known resolvers sent 700,000 queries a second. After `rule add --network` for those, the other resolvers got 25% of their answers, against 100% before the rule.

**Cause.** `Gate.RecordBlocked` charges no cost to the network, and records a refusal only for new networks. The cost decays, the kernel filter and the socket filter pass the whole flood, and the socket overflows.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN646BlockedNetworkPassesTheSocketFilter` in `internal/dns/admission` is expected to fail. It covers the socket filter, and not the kernel filter.
