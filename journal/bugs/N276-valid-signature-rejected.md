# N276: a valid signature over unusual record data was rejected

**Found by** the independent check of the clients and connectors.

**Symptom.** A signed secondary zone stopped following, and later expired, after its primary added a CAA or URI record with a backslash, an ISDN record without a subaddress,
or an AMTRELAY record with the discovery bit. An import and `zone check` called such zones bogus.

**Cause.** `dnssec.Verify` converted the records to the DNS library's types, which do not preserve those data.

**Fix.** It passes the canonical data that the signer uses, as records of an unknown type. The finder also saw BIND convert the name in an NSAP-PTR record to lower case.
RFC 4034, section 6.2 does not list that type, so BIND's signature over such a name in mixed case still fails.

**Cost.** None measured.

**Test.** `TestVerifyAcceptsSignaturesOverAnyRecordData` fails for five of its six types without the fix. The finder's script passes with BIND as the primary.
