# N284: between sites, a killed import kept its zone frozen for minutes

**Found by** the independent check of the core. Commit a6faf98 has it too.

**Symptom.** With a round trip of 30 ms or more, every update of a zone got SERVFAIL after a `zone import --replace` was killed, until its lease of two minutes ended.

**Cause.** An update waited 2 s for a renewal of the lease, but counted only its sleeps, and not the reads of the catalog between them. Its own 5 s ended first.
The wait for a crashed command's pending change had the same form.

**Fix.** Both waits count the reads too. One read counts for at most 0.5 s, so that an election in the metadata group does not end the freeze of a running import.

**Cost.** Between sites, an update now aborts an import that renews nothing for 2 s, as it does at one site.

**Tests.** `TestDistantUpdateEndsTheFreezeOfACrashedImportInTime` and `TestDistantUpdateCompletesACrashedChangeInTime` fail without the fix.
`TestStallOfTheMetadataGroupDoesNotEndAFreeze` checks the limit for one read.
