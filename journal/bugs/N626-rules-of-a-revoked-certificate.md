# N626: after `cert revoke`, a server never got the rules and removals that it had missed

**Found by** a tester under load, and by a tester of the operator's tools.

**How it showed.** A restarted server kept a removed rule and lacked a new one. `rule list` showed a rule in force without its conditions or author, and with an expiry of 0 s.

**Cause.** A process verifies a fetched entry against the present revocations, and nothing replaced the signatures of a revoked or expired certificate. A command is such a process too.

**Fix.** Each process verifies one stored proof for each certificate once a second. A server of the core signs the same message again if its proof is invalid. The other processes
keep applying the entry, but leave it out of their digest, so their next comparison fetches the new proof. No format changes, and an earlier release accepts the new proofs.
A store also refuses an entry that lasts over 30 days. Only the command checked that, so a stolen certificate could have signed a rule without an end.

**Limits.** An entry that no server of the core held at the revocation stays where it is. `rule list` shows its ID with an unknown expiry, and `rule remove` ends it.
A server of the core that has not learned of a revocation accepts that certificate's entries, and later signs them too.

**Cost.** Each process verifies a certificate and a signature per second for each author of a stored entry. While releases are mixed, a peer of the earlier one may get the whole list at each comparison.

**Tests.** `TestRulesOfARevokedCertificateReachLateServers`, `TestStoreReplacesOnlyAnInvalidProof` and `TestStoreRefusesARuleOfOverThirtyDays`.
