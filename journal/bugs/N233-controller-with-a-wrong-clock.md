# N233: a controller whose clock was ahead aborted every import

**Found by** the independent check of the core, which gave single processes a wrong wall clock. With the controller 150 s ahead, every import and `zone sign` that
lasted a second failed with "the lease of the import expired".

**Cause.** `AbortExpired` compared the deadlines of leases and pending changes, which are on the command's clock, with its own.

**Fix.** It measures each timeout from when it first saw the value, as for [N231](N231-barrier-from-a-wrong-clock.md). A changed deadline is a renewal.
The same holds for the 5 s after which it ends the last step of a crashed rebuild.

**Cost.** A restart or a move of the controller delays the removal of a crashed import by up to 2 minutes. An update of that zone still ends the freeze after 2 s.

**Test.** `TestLeaseAndChangeTimeoutsIgnoreClockOffsets`.
