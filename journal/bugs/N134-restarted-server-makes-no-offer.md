# N134: a server that had restarted since its evacuation made no offer

**Found by** the independent check of the core under faults.

**How it showed.** A server crashed, was evacuated and started again. When the other server of its domain crashed, its shards stayed at four members.

**Cause.** A server that loses a shard just after a failure takes only urgent shards for ten minutes. The start of the process counted as such a
failure, and a crashed server learns of its removal just then. A group also counted as urgent only with two suspects, and a member that was stopped on purpose is none.

**Fix.** The failure must lie within this process, and the process must have served the shard. A member that has announced its stop counts toward urgency.
Counting every member that the leader had not heard for 2 s failed: an idle group sends hardly any heartbeats.

**Cost.** None.

**Tests.** `TestRestartedServerOffersAgain` and `TestEvacuatedServerHelpsAGroupWithAStoppedMember`.
