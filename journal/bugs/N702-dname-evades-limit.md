# N702: a DNAME record evaded the limit on deletions

The tester of the fix of [N591](N591-ignored-addition-evades-limit.md) found it. With a DNAME record in place of the CNAME record, the same update still deleted 100 delegations without a count.

**Cause.** That fix had its own list of the types that conflict, and an NS record is ignored beside a DNAME record too.

**Fix.** The count asks the rule that the update itself applies.

**Cost.** None.

**Test.** `TestWhatCountsAsADeletion`.
