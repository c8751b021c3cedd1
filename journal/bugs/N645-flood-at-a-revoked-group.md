# N645: a small flood ends the lookups of a group that is read in the core (open)

**Found by** a tester of floods.

**How it showed.** While a group of a cell was revoked, one server got 10,000 random names a second. It answered 1% of the ordinary queries, and all of them without the flood or without the revocation.

**Cause.** Admission control does not see the budget of 4,000 reads a second in the core (`quorumread/deferral.go`). The congestion windows cover only the cell's groups, so the flood and the ordinary queries share that budget equally.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN645SmallFloodEndsTheLookupsOfARevokedGroup` in `internal/kv/quorumread` is expected to fail. It puts the gate before the reader in virtual time, and under half of the ordinary queries are answered.
