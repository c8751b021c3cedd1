# N589: `--diff` conflicted with itself at a split point, and exited with 0

**Found by** a tester of the connectors.

**How it showed.** In a signed zone, a file replaced 300 hosts by a delegation. The hosts were deleted, the delegation was reported as kept, and the subtree got NXDOMAIN.

**Cause.** The signed update of each child locks the split point, and each release raises its version. The update of the split point used up its ten attempts beside those of its children, and that counted as keeping it.

**Fix.** A batch runs in rounds, and only a round in which no group finishes counts as an attempt. The split point therefore outlasts its children. A group that still fails is refused, gets a second turn at the end,
and then fails the command. Only a write of its names keeps a group.

**Cost.** The groups of one stripe take one round each until that stripe is split.

**Tests.** `TestContendedGroupIsAFailure` and `TestDelegationAtASplitPointDoesNotConflictWithItsChildren`.
