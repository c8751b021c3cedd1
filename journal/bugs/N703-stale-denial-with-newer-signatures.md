# N703: a stale denial could have signatures of a key that the snapshot lacks

**Found by** a tester of the stale answers, by reading. A unit test shows the mixture; no run has produced the bogus answer.

**How it showed.** A revoked cell reads the core through a rollover of the ZSK, and is then cut off. Its denials have the cached SOA record and proofs with the new key, but its DNSKEY records are the snapshot's.

**Cause.** The cache of shared values kept the highest version, whatever a lookup read, and `finishStaleAnswer` checked neither those values nor the pages of proofs.

**Fix.** Shared values and denial templates record their snapshot. A signed answer uses a SOA record or proof from another source than its name only if the zone's signing state has the version that it had in the snapshot.
Otherwise it reads them again, and fails unless they come from that snapshot. Always requiring one snapshot was rejected by reading: a serial in progress at the start of the outage would fail every signed denial.

**Cost.** That failure remains after a change of the signing state, and in a zone that is signed elsewhere, whose keys the catalog does not show.

**Test.** `TestStaleDenialUsesCurrentSignaturesOnlyWithTheSameKeys`.
