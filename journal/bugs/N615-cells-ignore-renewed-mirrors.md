# N615: cells ignored the renewed mirrors, so the whole zone became bogus

**Found by** a tester of signed zones.

**How it showed.** With the apex's group down for longer than the signature validity, a cell returned an expired DNSKEY signature, and Unbound failed every name. The core's front ends validated.

**Cause.** A lookup went to a mirror only after the read of the primary had failed. In a cell that read succeeds, with the last value of the unavailable shard.

**Fix.** A lookup whose answer has a signature with less than three eighths of its validity left compares the locations of its mirrored values, and starts again at those with the latest signatures.
The choice applies for 10 s. The check is on the finished answer, so it also covers cached SOA records, proofs and denial templates.

**Cost.** One pass over the records of each signed answer, which `BenchmarkSignedDriver` could not tell from the noise of a shared machine (1.2 to 3.4 µs with and without). While signatures are overdue, each worker reads the two mirrors of each such value every 10 s, and the lookups that do so take three more rounds.
A query for the SOA record uses no mirror, so a cell answered it with the expired signature until [N704](N704-soa-query-with-expired-signature.md).

**Test.** `TestRenewedMirrorReplacesAReadablePrimary`.
