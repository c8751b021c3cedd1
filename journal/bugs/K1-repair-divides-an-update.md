# K1: a repair after three lost disks can leave an update of several names applied in part (partly fixed)

**Found by** a review of the promises.

**How it showed.** The names of an update that lie in intact shards keep their new values, while those in a damaged shard return to the backup.

**Fix.** A crashed front end could also leave an update divided among the *intact* shards, because the repair applied each lock that had arrived. The [preparations of J1](J1-restore-reverts-intact-groups.md#the-two-further-cases)
end that: unless all participants were prepared, every lock gets its old value.

**What remains.** An acknowledged update that had a name in a damaged shard. Two fragments do not determine the new value of that name, so neither option of J1 can restore it.

| Option | Why it was not built |
| --- | --- |
| Undo the other names of such an update | It loses acknowledged records that are intact, and then every later update that depended on them. That was J1's original bug. |
| Store each transaction's new values in all its shards until the next backup | It survives only if one of the shards is in another group, and multiplies the stored bytes by the number of shards for an unbounded time. |
| Replay the zone's history over the backup | The history lies in the same groups, so it can be lost too, and it lacks the updates since the last serial. It would narrow the loss without ending it. |

**Cost.** That of J1.

**Test.** `TestRepairGivesAllLocksOfAnUpdateTheSameResult`, for the fixed part. `TestKnownBugK1RepairDividesAnAcknowledgedUpdate` shows the rest, and is expected to fail.
