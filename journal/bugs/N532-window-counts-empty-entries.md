# N532: entries without values used up the window of a cell's stream

**Found by** seed 72816 of commit 7c2b969d, whose cell had not caught up 72 s after the faults.

**Cause.** The seed drew a window of 1 byte and a round trip of 200 ms, so the stream carried five entries a second, and about 450 were left. It never stalled.
Half of them had no value for cells, but the window counted 96 bytes of the buffer's own memory for each.

**Fix.** The window counts only the values. With the fix enabled from the end of the writes, the seed converges in 52 s. The production window held 2,700 such entries, so users gain almost nothing.

**What remains.** The simulator's timeout counts election timeouts, and ignores the rate that the drawn window allows. A seed with half as many values again would fail it although nothing is stuck.
A timeout that follows the backlog, or a larger least window, would make the simulator weaker, so neither was changed.

**Test.** `TestWindowCountsOnlyTheValuesThatAreSent`.
