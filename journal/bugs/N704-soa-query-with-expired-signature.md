# N704: a cell answered a query for the SOA record with an expired signature

**Found by** reading, with the fix of the renewed mirrors. A unit test shows it.

**How it showed.** The apex's group is down for longer than the signature validity. The core answers SERVFAIL, but a cell returns the last SOA record with its expired signature.

**Cause.** A query that shows the serial uses no mirror, and a cell can still read the primary.

**Fix.** In a zone that the cluster signs, such a query gets SERVFAIL with Extended DNS Error 7 if a signature of its answer has expired. Queries without the DO flag are unchanged.

**Cost.** One more pass over the records of those answers. The rule covers the types ANY and RRSIG at the apex and ZONEMD too, and applies in the core as well.

**Test.** `TestSOAQueryFailsWithAnExpiredSignature`.
