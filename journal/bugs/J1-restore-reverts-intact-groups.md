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

**What remains.** In two cases, the intact shards hold the same values after two histories that need different repairs.

- A lock of a failed update gets its new value too, if its front end crashed before the release and the decision is lost. The old value would undo
  an acknowledged update. `TestKnownBugJ1RepairAppliesAFailedUpdate` shows it.
- If the marker of a split point is lost with its mirrors, and all its children in the intact shards were deleted since the backup, they return.
  `TestKnownBugJ1RepairRestoresTheDeletedChildrenOfASplitPoint` shows it.

| Failed attempt | Result |
| --- | --- |
| A failed update releases its locks before its response. | The client then got SERVFAIL in place of NXDOMAIN, but the repair still applied an update whose prerequisite was false. Every failed transaction would wait for a third round of writes. |
| The repair takes the split points of the compiled backup for split points of the zone. | The second test passed. But a stripe is split only by the update after the one that makes it too large, and the repair lost all 13 names of such a stripe. |

The first case needs the decision in every shard before the response, which is a third round for each transaction. The second needs a permanent value in each shard that ever had a child.

**Cost.** Not measured. A repair scans the zone and compiles the archive once more. Each backup and each `restore --replace` reads one more key in every shard.

**Tests.** `TestRepairKeepsTheUpdatesOfIntactShards` and `TestRepairKeepsAnUpdateWhoseStatusRecordIsLost` in `internal/dns/zoneio`; `TestDisasterRunbook` in `test/storage`.

## Why the rest stays

Both cases follow the loss of three of five disks, which exceeds what the code tolerates. The intact shards and the backup are then equal after two histories that need
different results, so no change of the repair can be right for both. Only more redundancy separates them: the decision in every shard before the response, or a permanent
value in every shard that had a child. The first adds a round to every transaction, and the second keeps space for deleted names. Neither was built.
The repair chooses the result that keeps acknowledged records in both cases.
