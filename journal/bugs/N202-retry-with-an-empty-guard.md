# N202: a retry applied twice if its `if_version` was on an element without records

**Found by** the independent check of the fix of [N182](N182-retry-with-an-unchanged-name.md). An `EXTEND` or `PRUNE` with an empty list states only a condition. The retry of such a
`PATCH` overwrote a later update, after the crash of a front end or if the condition was on the apex.

**Cause.** The stripe had no change, so it got a shared lock, and the fix of N182 covered only exclusive ones.

**Fix.** Every stripe with an `if_version` is locked exclusively.

**Cost.** Requests with a condition on the same stripe take turns, and only the first that changes the zone succeeds.

**Tests.** `TestRetryIsNotAppliedIfItsConditionIsOnANameWithoutChanges` and `TestRetryIsNotAppliedIfItsConditionIsOnAnUnchangedApex`.
