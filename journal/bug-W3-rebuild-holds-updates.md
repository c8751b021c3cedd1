# W3: `zone sign` and `zone rebuild` held updates beyond their deadline on slow disks

**Found by** the project's CI, in `TestRebuildKeepsConcurrentUpdates`.

**How it showed.** With syncs of 80 ms, updates got SERVFAIL at the end of each rebuild.

**Cause.** The final freeze took many rounds of writes, and nothing bounded it.

**Fix.** The work on format 3 shortened the freeze, and lets an update that has waited 2 s end it. [rebuild-freeze.md](rebuild-freeze.md) has the traces and the
cost. The test no longer repeats a failed update. It was run again, once, with syncs of 80 ms, and passed.

**What remains.** With syncs of 200 ms, the last step and the commit can still outlast the deadline of an update that waits for them.
`TestKnownBugW3RebuildFailsUpdatesOnVerySlowDisks` runs the same test with that delay.

**Tests.** `TestRebuildKeepsConcurrentUpdates`, `TestRebuildRevertsTheChangesOfAnEndedFreeze` and `TestRebuildOfABusyZoneDelaysItsFreeze`.
