# N56: a shard in a joint configuration could be neither served nor recovered

**Found by** the independent check of the storage core.

**How it showed.** Two disks were lost while a third server finished its rebuild. Some shards stayed unavailable, and `shard recover` refused them.

**Cause.** `Assess` counted three intact voters, but an election also needs three of the outgoing half, which had two.

**Fix.** `Assess` requires a quorum of both halves in the configuration of at least one intact member. It asks the outgoing member for its Raft ID, since that may run on a sixth server.

**Cost.** The shard counts as damaged afterwards, although its three disks usually decode every record.

**Tests.** `TestJointConfigurationNeedsAQuorumOfBothHalves` in `internal/kv/recovery`.
