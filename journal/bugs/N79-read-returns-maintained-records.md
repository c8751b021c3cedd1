# N79: `GET` with `rrset_name` returned DNSSEC records that cannot be written back

**Found by** the independent check of clients.

**Symptom.** In a signed zone the response had RRSIG and NSEC records, and a `PATCH` with its RRsets got 422.

**Cause.** Only the read of a whole zone omitted the records that the cluster maintains.

**Fix.** The read of one name omits them too.

**Cost.** None.

**Test.** `TestReadOfANameOmitsMaintainedRecords`.
