# N573: one wrong clock in the core failed three quarters of the updates through cells

**Found by** a tester of outages.

**How it showed.** A server whose clock was 10 minutes behind answered most forwarded updates with NOTAUTH, and no alert fired.

**Cause.** A cell prefers the link with the lowest latency, and a rejection needs no commit.

**Fix.** A link whose clock deviates from the median by over 10 s is used only if no other answers. A response without a receipt counts as a latency of 2 s, which covers rejections for any other reason.
Ignoring their latency would not do, because a link without one has the lowest cost. `stripedns_cell_core_links_avoided` and the alert `StripednsCoreClockWrong` show the fault. `status` does not.

**Cost.** While most updates are rejected at every server, as in a flood of forged ones, the links are balanced by their pending updates alone. The first update after a step of the clock can still be rejected.

**Test.** `TestUpdatesAvoidAFaultyServer`.
