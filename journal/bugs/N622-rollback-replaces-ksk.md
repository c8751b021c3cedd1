# N622: the documented rollback replaced the KSK without a question

A tester who followed the manual as an operator found it. After a KSK rollover in the cluster, `zone import --follow --replace` took the zone from the old primary, which signed with the keys from before the migration.
The import succeeded, and a validating resolver failed every lookup.

**Cause.** An import compared its keys only with DS records that the cluster itself serves.

**Fix.** A replacement that brings its own signatures needs a confirmation or `--force` unless it continues the served keys. It must keep each lasting KSK of a zone that the cluster signs, because the cluster cannot see
which one the parent refers to, and one KSK of a zone that is signed elsewhere, because such a signer ends a rollover by dropping the other. Its ZSK must be in the served DNSKEY records, which resolvers cache.
The procedure now exports the keys first.

**Cost.** One read of the apex. A deliberate change of all keys needs `--force`.

**Test.** `TestReplacementContinuesTheServedKeys`.
