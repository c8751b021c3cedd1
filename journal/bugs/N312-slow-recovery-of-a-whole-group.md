# N312: the recovery of a whole group took 55 s instead of 10 s

**Found by** the independent check of the fix of [N302](N302-outdated-plan-recovers-a-healthy-shard.md), which caused it.

**Cause.** The command polled the fleet for each of 60 shards, and each poll waited 0.7 s for the machines that were switched off.

**Fix.** One poll serves for 5 s. The finder's script now takes 8.6 s.

**Cost.** Another run that restarts a shard within those 5 s is not noticed, which belongs to the limit of N302.

**Test.** `TestSuccessiveShardsShareAStatusUntilItIsOutdated`.
