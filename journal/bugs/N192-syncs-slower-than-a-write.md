# N192: members whose syncs outlasted a write were never replaced

**Found by** the independent check of the fix of [N174](N174-member-whose-syncs-hang.md). Three members with syncs of 4 s made every update of their group time out.

**Cause.** That fix looked only for one sync of 8 s. A write has 4 s, and may need two syncs.

**Fix.** Consecutive syncs of 2 s or more are added up. The server then keeps syncing, so that it notices when the disk has recovered. It stops
its reports only while one sync hangs, because a cluster whose disks are all slow still needs them to acknowledge writes.

**Cost.** A disk that is that slow for 10 s causes an evacuation.

**What remains.** An evacuation needs three members that suspect the server, so none happens if three disks of a group become slow within those 10 s.

**Tests.** `TestMembersWhoseSyncsOutlastAWriteAreEvacuated` and `TestStalledDisksOfEveryServerCostOnlyTime`. `TestSlowSyncsEvictNobody` had
syncs of 5 s, and so required this bug. It now has 1.5 s.
