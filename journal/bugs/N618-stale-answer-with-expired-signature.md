# N618: stale answers carried expired signatures, and their full TTL

**Found by** a tester of outages.

**How it showed.** A cell that was cut off for 30 s served a signature with a validity of 20 s, and stayed ready.

**Cause.** Only the core renews signatures, and nothing in a cell looked at their expiry.

**Fix.** A stale answer with an expired signature, or with a proof that contradicts it, becomes SERVFAIL. Its TTLs are at most 30 s (RFC 8767), and at most the remaining validity.
`/readyz` fails once the snapshot is older than half of the signature validity of a zone that the cluster signs, because each signature had at least that much left.

**Cost.** Resolvers ask a stale cell more often. The zone with the shortest validity decides on the readiness of the site. Signatures from elsewhere end their answers, but not the readiness.

**Test.** `TestStaleAnswerEndsWithItsSignatures`.
