# N638: replacing a cell's server fires a critical alert for a day

**Found by** a tester of outages and a tester who followed the user documents. `StripednsCellGroupUnavailable` fired while `status` was healthy.

**Cause.** The rule keeps each former `group` label at 0 for a day, so that it notices a group whose members are all down.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN638ReplacedCellServerFiresACriticalAlert` is expected to fail. It gives `promtool` the series of one replacement.
