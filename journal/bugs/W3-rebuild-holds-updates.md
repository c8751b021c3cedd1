# W3: `zone sign` and `zone rebuild` held updates beyond their deadline on slow disks

**Found by** the project's CI, in `TestRebuildKeepsConcurrentUpdates`.

**How it showed.** With syncs of 80 ms, updates got SERVFAIL at the end of each rebuild.

**Cause.** The final freeze took many rounds of writes, and nothing bounded it.

**Fix.** The work on format 3 shortened the freeze, and lets an update that has waited 2 s end it. [rebuild-freeze.md](../rebuild-freeze.md) has the traces and the
cost. The test no longer repeats a failed update. It was run again, once, with syncs of 80 ms, and passed.

**What remains.** With syncs of 200 ms, an update that has waited for the last step and the commit can still miss its deadline.
`TestKnownBugW3RebuildFailsUpdatesOnVerySlowDisks` runs the same test with that delay. Between distant sites the step always outlasts the 2 s, and the
extended freeze of [N288](N288-distant-signing-never-ends.md) fails the updates that arrive early in it.

**Failed attempts at the remainder.** In traces of three failed runs, updates waited about 2 s for the freeze, the last write, the proposal and the commit. The test's four
writers then queued for one key of the new copy, at 0.6 to 0.8 s for each transaction, and the last were shed with 1.5 s left.

| Attempt | Result |
| --- | --- |
| The queue reserves three rounds and 1 s of the deadline, instead of five rounds and 2 s. | 8 of 8 runs failed. The updates were shed after 4.2 s. |
| The queue reserves nothing. | 4 of 6 runs failed, mostly with an unknown outcome, which is worse than a refusal. |

Neither was kept. The wait and four transactions add up to about 5 s, so a fix must remove rounds of writes. A joint transaction needs one home shard for its receipts, and the
proposal must follow the last write, because any waiting update may commit it. Both would be changes of the protocol, and were not built.

**Tests.** `TestRebuildKeepsConcurrentUpdates`, `TestRebuildRevertsTheChangesOfAnEndedFreeze` and `TestRebuildOfABusyZoneDelaysItsFreeze`.
