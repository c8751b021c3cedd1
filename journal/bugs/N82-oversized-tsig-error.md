# N82: a query without EDNS could get a UDP response of 807 bytes

**Found by** the independent check of a front end under stress.

**Symptom.** The query's TSIG record pointed to its long question for both of its names. The NOTAUTH response repeated them in full.

**Cause.** Only the answer and the error text were fitted to the datagram, never the TSIG record itself.

**Fix.** If the question and the trailer alone exceed the limit, the response has TC set and no TSIG record. The client then asks over TCP.

**Cost.** None.

**Test.** `TestCompressedTSIGNamesDoNotEnlargeAResponse`.
