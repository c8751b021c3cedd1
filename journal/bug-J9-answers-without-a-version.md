# J9: some answers have no version (open)

**Found by** the reading of the documented limits. NXDOMAIN and wildcard answers have no version, so a client sees a name's version fall to zero after a deletion.
The records are current.

**Cause.** A version is the index of a stripe's last write, and a deleted stripe leaves none.

**Why it is open.** No change was attempted. The shard's applied index could serve, but `0.0` is the documented version of an absent stripe
and a condition of writes; see [N113](bug-N113-retry-of-a-creation.md).

**Test.** `TestKnownBugJ9DeletedNameHasNoVersion` shows the fault.
