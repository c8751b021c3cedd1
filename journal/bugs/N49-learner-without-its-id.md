# N49: a power loss during a move left shards waiting for a server that was up

**Found by** the independent check of the storage core.

**How it showed.** After a power loss during `node drain`, 1% to 3% of the names stayed unavailable although every server had returned.

**Cause.** The restore check waited for an answer from each member under its Raft ID. A learner stores its ID only after the voters have added
it, so a power loss between the two left a member that could never answer.

**Fix.** Each answer says whether the sender's log holds a swap that it has not applied. If no voter's log does, the learner is not awaited. A
committed swap is in the logs of three old voters, of which at most two are restored, so the learner has then never been a voter or a candidate. If a
log holds the swap, the learner has synced its ID and can answer. The previous release does not report this, so its answers keep the old rule.

**Options that failed.** Never waiting for a learner is unsafe: it may have applied its swap and got a vote that a restored member has forgotten.
Storing the offered ID before the request costs a sync for each request, and needs a list of IDs, since each start draws a new one.

**Cost.** A scan of the unapplied log entries for each answer to a rebooted server.

**Tests.** `TestPowerLossBeforeALearnerStoresItsID`, and `TestLearnerIsAwaitedWhileALogHoldsItsSwap` for the other side.
