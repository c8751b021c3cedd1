# N565: each new term restarted a catch-up from its first page

A tester of the recovery found it. While leaders kept changing, no shard of a returned server finished in 90 s.

**Cause.** The cursor belonged to one term.

**Fix.** All leaders have the same committed entries, so the member keeps its cursor. Keeping it without a check would be wrong: a page omits a value that its leader has since overwritten, and the next leader
may not have applied that write yet. Its snapshot would then claim a state whose value the member lacks. A member that has pages of an earlier leader therefore accepts only a snapshot of the leader's own term,
and otherwise starts again.

**Cost.** None in the format. A leader that needs this very member to commit its first entry still causes one restart.

**Tests.** `TestCatchUpContinuesUnderTheNextLeader` and `TestInheritedCatchUpNeedsTheStateOfItsEarlierPages`.
