# N608: a revoked group freezes the set of existing names (open)

**Found by** a tester of the cells.

**How it showed.** One of a cell's two groups stayed revoked, and the zone was replaced. A ready server of the other group was then flooded with random names, and dropped half of the lookups of existing names.

**Cause.** The poller reads only the cell's own groups. A revoked member gets no values, but `ListAddedKeys` checks neither its generation nor its lease. The test for lag compares only the five members, which are equally old.

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN608RevokedGroupFreezesTheSetOfNames` in `internal/kv/keyfilter` is expected to fail.
