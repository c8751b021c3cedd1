# N609: after a cut, a flooded cell server drops new names for minutes (open)

**Found by** a tester of outages.

**How it showed.** A server lost its path to the member that supplies its set of names, names were created, and a flood started. 30 s after their creation, about half of those names got no answer.

**Cause.** A cursor is valid only at the member that has issued it, so a substitute supplies only the keys from then on. The gap closes when the source returns, or with a new filter after 3 to 6 minutes (`keyfilter/substitute.go`).

**State.** It is open, and no fix has been attempted yet.

**Test.** `TestKnownBugN609NamesOfAGapStayExcluded` in `internal/kv/keyfilter` is expected to fail.
