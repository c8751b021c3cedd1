# N302: a suspended `shard recover --gone` restarted a healthy shard from its outdated plan

**Found by** the independent check of the fix of [N291](N291-second-group-of-substitutes.md).

**Symptom.** The command was suspended while it printed its plan. It resumed after the machines were replaced and the runbook had finished, exited with 0, and restarted the shards on its own empty
substitutes. `restore --repair` then reverted acknowledged updates.

**Cause.** The assessment asks only the planned servers. It found two intact disks, and ignored that they named three other voters.

**Fix.** The assessment fails if a replica has a later epoch than the plan, and a voter outside it. If the whole group is gone, no planned server can know that, so the command checks the
epoch in the cluster's status once more after its freeze.

**Limit.** If the whole group is gone, two runs with disjoint substitutes that both freeze before either restarts are not kept apart.

**Cost.** The recovery of a group that is gone as a whole polls the fleet again ([N312](N312-slow-recovery-of-a-whole-group.md)).

**Tests.** `TestRecoverRefusesAPlanThatAnotherRunHasSuperseded` and `TestOutdatedPlanStartsNoSecondGroup` fail without their checks. The finder's script passes.
