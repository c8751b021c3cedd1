# N600: a cell stops with the core if the only other one has `no_leases`

A tester of recorded histories found it. The cell with leases failed every lookup 6 s after the core was killed.

**Cause.** A cell without leases is no witness, so the core is the only group of witnesses.

**State.** It is open, and has had no attempt.

**Test.** `TestKnownBugN600CellStopsWithTheCoreBesideOneWithoutLeases` is expected to fail.
