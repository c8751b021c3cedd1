# N318: the repairs of three members stop a cell group

**Found by** seed 21543 of the simulator, the only one of 69,363 seeds with cells.

**Symptom.** Three members of a cell group hold corrupt fragments of different keys of one shard. Lookups find them at about the same time, while the core is paused. The cell then
fails every lookup of that shard until the core returns, although each key had enough intact fragments.

**Cause.** `cellmember.Member.Repair` dropped the member's whole table and filled it again. Two members remained, and a fill needs three, another cell or the core.

**Fix.** A repair [replaces the one record](../cell-fills.md#repair-and-scrub), and the member serves meanwhile.

**Test.** `TestThreeMembersRepairAtOnceWithoutTheCore`.
