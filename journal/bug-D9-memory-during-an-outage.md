# D9: memory grew with every update while two servers were down

**Found by** the independent check of a registry's load. It is partly fixed.

**How it showed.** With two of five servers down, each update left three records in the memory of the others, although the zone did not grow.

**Cause.** A group drops no tombstone while a member is away, and each record of a journal or a transaction had a new key.

**Fix.** The work on format 3 [reuses those keys](journal-keys.md). With the original load, on four shared cores, an update left 0.41 records between 80 and 160 s.
With replacements of NS records alone it left 0.12 between 50 and 100 s, which was not traced. The goal is 0.1.

**What remains.** A quarter of that load deletes names, and each deleted name and NSEC3 record keeps a tombstone, which the absent members need
for their catch-up. Bounding that means giving such members up and rebuilding them, which was not attempted.

**Tests.** `TestJournalReusesTheKeysOfItsRecords` and `TestTransactionsReuseTheKeysOfTheirRecords`.
