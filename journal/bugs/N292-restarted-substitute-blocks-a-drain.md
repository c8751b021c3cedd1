# N292: a substitute that stalled in its restart refused that shard for ever

**Found by** the independent check of the fix of [N279](N279-abandoned-substitute-stays-frozen.md).

**Symptom.** The substitute of slot 0 stalled in the first restart, and the repeated command chose another. The first kept a replica with the epoch and version of the real group, so no drain to it ended.

**Cause.** The second run saw no trace of the first one's restart, and computed the same version.

**Fix.** That of [N291](N291-second-group-of-substitutes.md): the surviving members restart first, so a later run exceeds the version of every restarted substitute. [N308](N308-restarted-substitute-of-a-whole-group.md) is the case without survivors.

**Cost.** Once a surviving member has restarted, the substitutes count as members. The repeated command then needs a stalled one back, or in `--gone`, and says so.

**Test.** `TestOvertakenRecoveryRestartsNoSubstitute` checks the order. The finder's script passes with either step added.
