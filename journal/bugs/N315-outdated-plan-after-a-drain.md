# N315: an outdated recovery plan ran once its last survivor had been drained

**Found by** the independent check of the fix of [N302](N302-outdated-plan-recovers-a-healthy-shard.md).

**Symptom.** Four machines were gone. A suspended `shard recover --gone` resumed after the runbook and a drain of the fifth, and started second groups. No data was lost, but `status` reported damage that did not exist.

**Cause.** The command checked its plan against the cluster's status only if all five targets were substitutes. The drained server had no replica that could show the newer group either.

**Fix.** It checks whenever it uses a substitute and every frozen replica is empty.

**Cost.** None.

**Test.** `TestOutdatedPlanStartsNoSecondGroup/4` fails without the fix. The finder's script passes.
