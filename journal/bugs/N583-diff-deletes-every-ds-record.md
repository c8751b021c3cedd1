# N583: `--diff` deleted every DS record without a confirmation

**Found by** a tester who checked the reports of users.

**How it showed.** A file gave each of 400 delegations a third NS record and no DS record. `--replace` refused it, and `--diff` applied it.

**Cause.** The plan subtracted the record counts of whole names, so an addition of one type offset a deletion of another.

**Fix.** The sorted entries of the served zone carry the type of each record, and the plan counts by how much each RRset shrinks. The hashed
counters of a replacement were not reused, because they include the names that a diff keeps.

**Cost.** One byte of temporary files for each served record of a common type.

**Test.** `TestAdditionOfAnotherTypeOffsetsNoDeletion`.
