# N592: a limited key took over 5,000 delegations by registering their suffix

A tester who followed the manual as an operator found it. `prereq nxdomain` holds for an empty non-terminal, so the documented registration succeeded, and no deletion was counted.

**Cause.** The limit counted only records that are deleted, and a new delegation hides those below it without deleting any.

**Fix.** The first NS records of a name count one deletion for each name or delegation below it, except its own name servers. The names below a split point lie in other shards, and their counters omit deeper split points.
A limited credential therefore cannot delegate a split point that has children.

**Cost.** Each update of a limited credential that adds an NS record needs one more read. Restoring a delegation counts the hosts below it that it no longer uses.

**Tests.** `TestNewDelegationCountsTheNamesThatItHides` and `TestLimitedCredentialDelegatesNoSplitPointWithChildren`.
