# J9: some answers have no version (open)

**Found by** the reading of the documented limits. NXDOMAIN and wildcard answers have no version, so a client sees a name's version fall to zero after a deletion.
A version also does not cover a referral from a split point above the stripe. The records are current.

**Cause.** A version is the index of a stripe's last write, and a deleted stripe leaves none.

**Failed attempt.** In a prototype, a deletion left an empty stripe, and NXDOMAIN carried its version. `TestKnownBugJ9DeletedNameHasNoVersion` passed. But every deleted
name then kept a key for good, the API no longer showed a deleted name as absent, and `TestChainEndsBeforeSecondAbsentStripe` got SERVFAIL, because a
name that is created and deleted constantly never had two equal reads. `TestVersions` failed too: the release promises that
`Result.Version` is zero for NXDOMAIN, so every fix breaks the programs that rely on that.

**Why the applied index cannot serve.** It needs no storage, but no function of three replies is monotonic. Let members A to E have applied 20, 20, 20, 10 and 10,
and let the name be absent throughout. A read of A, B and C gives 20. A later read of C, D and E must give at least 20, so it has to take the highest. But at 20, 10, 10, 10 and
10, a read of A, B and C then gives 20, and a later one of C, D and E gives 10. Writing the index back would prevent that, with a second round trip for NXDOMAIN in any shard with updates.

An answer from a wildcard or a referral depends on stripes of two shards, whose indexes cannot be compared, and the option holds one index.

**Test.** `TestKnownBugJ9DeletedNameHasNoVersion` shows the fault.
