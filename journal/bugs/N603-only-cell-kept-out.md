# N603: three short cuts kept the only cell out for 32 s, and five for 8 minutes

**Found by** the tester of the recorded requests.

**How it showed.** `/readyz` failed for 2.5, 8.7 and 32 s after three cuts of 4 s, although all groups were revoked.

**Cause.** The bound on suspended groups always allowed all groups of one cell, also if there was no other.

**Fix.** The bound is 0 unless some cell is heard and has no suspended group. Allowing a third of the only cell's groups would not do, because one suspended group fails the readiness of its whole cell.

**Cost.** If the link of the only cell keeps failing, each failure pauses the updates for a revocation, where the growing delay made those pauses rare.

**Tests.** `TestOnlyCellReturnsAfterTheFirstDelay` in `internal/kv/celllease`.
