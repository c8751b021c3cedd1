# J1: the disaster runbook reverted every intact group

**Found by** a review of the runbook, and reproduced by the independent check of suspected bugs.

**How it showed.** One of two groups lost three disks. Step 5 of the runbook, `restore --replace`, then reverted all acknowledged updates of the other group to the last backup.
Between the recovery and that step, `backup` failed without leaving even an incomplete archive.

**Cause.** A restore replaced whole zones. `backup` looked for unavailable shards with a journal key, which is never damaged, and its export then failed.

**Fix.** The restore of a damaged zone freezes it, scans its intact shards, and takes from the archive only the records whose stripe lies in a damaged shard.
The marker of a split point may be lost, so the split points are inferred from the stripes below them. A lock whose
[status record is lost](N14-lost-status-record.md) gets its new value. `backup` leaves out the damaged shards of the damaged zones, and writes `ARCHIVE.incomplete`.

Merging under `--replace` alone was not enough: the repetition of an interrupted command would revert the zones that were already repaired. `--replace`
therefore leaves undamaged zones alone while a damaged one is selected, and the runbook uses `--repair`, which never changes an undamaged zone.

**What remained until format 5.** In two cases, the intact shards held the same values after two histories that need different repairs.

- A lock of a failed update gets its new value too, if its front end crashed before the release and the decision is lost. The old value would undo
  an acknowledged update.
- If the marker of a split point is lost with its mirrors, and all its children in the intact shards were deleted since the backup, they return.

| Failed attempt | Result |
| --- | --- |
| A failed update releases its locks before its response. | The client then got SERVFAIL in place of NXDOMAIN, but the repair still applied an update whose prerequisite was false. Every failed transaction would wait for a third round of writes. |
| The repair takes the split points of the compiled backup for split points of the zone. | The second test passed. But a stripe is split only by the update after the one that makes it too large, and the repair lost all 13 names of such a stripe. |

**Cost.** Not measured. A repair scans the zone and compiles the archive once more. Each backup and each `restore --replace` reads one more key in every shard.

**Tests.** `TestRepairKeepsTheUpdatesOfIntactShards` and `TestRepairKeepsAnUpdateWhoseStatusRecordIsLost` in `internal/dns/zoneio`; `TestDisasterRunbook` in `test/storage`.

## The two further cases

No change of the repair alone could be right for both histories, so the intact shards now hold more evidence.

**A failed update.** The decision in every shard before the response would have been a third round. The repair needs less: whether the update *may* have been acknowledged. A participant with changes now starts
unprepared. The front end prepares it in the round of the commit, and responds after both. If the decision is lost and any intact shard has an unprepared participant, every lock of that transaction gets its old value.
A commit that is refused after its preparations releases its locks before the response. This needs `kv.Format5`. The records of earlier formats count as prepared.

**Deleted children.** A shard counter of a split point now keeps a value when it returns to zero. The repair drops a record of the backup if an intact shard has that value for one of the record's ancestors or for its name.
A split record stays as long as its zone ID, so the evidence cannot become outdated. Earlier releases read the value as zero.

**Cost.** A commit has one more log entry in each further shard that it changes: 7 writes in place of 6 for two shards. The number of rounds is unchanged, but the second waits for the slowest of those shards.
If one loses its quorum between the rounds, the client gets an unknown outcome for a committed update, where it got success. The budgets of `TestCostOfRegistryUpdates` rose by that one write. The peak rate is not measured, and [the registry workload](../cost-of-format-5.md) shows no change.
A split point keeps a value of 2 bytes in each shard that has had a child, until the next import.

**Limits.** Between a commit and its preparations, a lookup can see the new value, and a resent copy can get the receipt. If the front end crashes then, and the home shard loses three disks before the sweep, the repair takes the old values.
Children that an earlier release has deleted left no counter.

**Tests.** `TestRepairDoesNotApplyAFailedUpdate`, `TestRepairGivesAllLocksOfAnUpdateTheSameResult` and `TestRepairDoesNotRestoreTheDeletedChildrenOfASplitPoint`.
