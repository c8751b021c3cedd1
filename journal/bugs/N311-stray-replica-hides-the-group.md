# N311: the replica of an abandoned recovery hid the group that served

**Found by** the independent check of the fix of [N308](N308-restarted-substitute-of-a-whole-group.md).

**Symptom.** A whole group was gone, and a substitute crashed in its restart. After a second recovery on other servers it started again. `status` then called the serving shard unavailable, and no drain ended.

**Cause.** Both memberships had the same version, and the status kept that of the server with the lower ID. The controller thus saw no quorum.

**Fix.** Among equal versions, the membership of a serving replica wins.

**Cost.** None.

**Test.** `TestServingGroupHidesAReplicaWithTheSameVersion` fails without the fix. The finder's script passes.
