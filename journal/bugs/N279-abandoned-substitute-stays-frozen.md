# N279: the substitute of an interrupted recovery refused that shard for ever

**Found by** the independent check of the operator's tools, after the fix of N240.

**Symptom.** `shard recover --gone` froze an empty replica on a server whose disk then stalled. The repeated command chose another substitute. No drain or rebalancing could move the shard to the first.

**Cause.** A frozen replica refuses a move, and the command thaws only the members of the group.

**Fix.** The controller's request for a move says whether it has just seen the group serve without the receiver. If so, the receiver thaws its replica and rebuilds.
Without that evidence it still refuses, because a move can outlast the loss of the quorum, and would then disturb a recovery.

**Cost.** The request has one more field.

**Test.** `TestReplicaOfAnAbandonedRecoveryAcceptsAMove` fails without the fix, and the controller's tests require the field. The finder's script passes.
