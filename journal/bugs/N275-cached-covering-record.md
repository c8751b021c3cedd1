# N275: a covering NSEC3 record could be a minute old

**Found by** the comparison of the documents with the promises of commit a6faf98.

**Symptom.** In a zone with opt-out, a front end with over 200 denials a second sent NSEC3 records that an acknowledged update had changed or deleted up to a minute earlier.
The release promises that only the SOA record and the shared proofs can be outdated. The documents had been given a further exception.

**Cause.** The page cache held leaves of the chain, to save the read of a page.

**Fix.** It holds only interior pages, and every answer reads its covering record. The exception is removed. A cached record cannot be confirmed without the read that it saves.

**Cost.** In three alternating runs of the registry workload on five servers, the lookups per CPU-second fell from 62,100 / 53,000 / 63,600 to 46,100 / 52,200 / 51,600 with Zipf names,
and from 61,500 / 49,200 / 63,100 to 49,100 / 49,800 / 48,800 with uniform ones. The capacity fell from 368,000 / 328,000 / 383,000 to 325,000 / 310,000 / 325,000 lookups a second.
At 45% of it no lookup failed with two servers paused or flooded. A large fleet needs more datagrams for a registry lookup, which was not measured. Unsigned zones and zones without opt-out never used the cache.

**Tests.** `TestCoveringRecordIsCurrentUnderLoad` fails without the fix. A first version deleted every DS record, and passed without it, because the proof about the apex then contradicted the cached record.
`TestDenialReadsOneStripeAndOnePage` replaces the test that required the reuse.
