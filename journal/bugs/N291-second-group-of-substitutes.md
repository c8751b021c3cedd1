# N291: a resumed `shard recover --gone` started a second Raft group

**Found by** the independent check of the fix of [N277](N277-suspended-recovery-freezes-shard.md).

**Symptom.** The command was suspended before its restarts, and a second run chose other substitutes. The first then restarted its three, before it failed at a surviving member.
Both groups had the same epoch, and after a drain the front ends could switch to the wrong one.

**Cause.** Each replica is fenced by itself, and the restarts followed the order of the slots.

**Fix.** The surviving members, which every run uses, restart first. If all five are gone, a run first takes over the frozen replicas on the other servers.

**Limit.** If all five are gone and the second run cannot reach the first run's substitutes either, nothing can stop the first.

**Cost.** See [N292](N292-restarted-substitute-blocks-a-drain.md).

**Tests.** `TestOvertakenRecoveryRestartsNoSubstitute` and `TestRecoveryOfAWholeGroupFencesTheSubstitutesOfAnotherRun` fail without their parts. The finder's script passes.
