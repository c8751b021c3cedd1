# N29: the Go client altered records that it had looked up

**Found by** the independent check of the libraries.

**Symptom.** For CAA and URI data with a backslash, and ISDN without a subaddress, `Delete` of a looked-up record returned nil and deleted nothing. Lookups of some
AMTRELAY and HTTPS records failed as malformed.

**Cause.** The client assumed that `github.com/miekg/dns` unpacks whatever a server stores, and packs it to the same bytes.

**Fix.** Each record is unpacked by itself, and becomes a `*dns.RFC3597` if that fails or its data packs differently. Types whose names may be compressed skip the comparison.

**Cost.** Every other record is packed once more in each lookup. A program gets the generic type for the records that it used to get wrongly.

**Test.** `TestLookedUpRecordsNameTheStoredOnes`.
