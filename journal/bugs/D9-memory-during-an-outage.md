# D9: memory grew with every update while two servers were down

**Found by** the independent check of a registry's load. It is partly fixed.

**How it showed.** With two of five servers down, each update left three records in the memory of the others, although the zone did not grow.

**Cause.** A group drops no tombstone while a member is away, and each record of a journal or a transaction had a new key.

**Fix.** The work on format 3 [reuses those keys](../journal-keys.md). With the original load, on four shared cores, an update left 0.41 records between 80 and 160 s.
With replacements of NS records alone it left 0.12 between 50 and 100 s, which was not traced. The goal is 0.1.

**What remains.** A quarter of that load deletes names, and each deleted name and NSEC3 record keeps a tombstone, which the absent members need
for their catch-up. Since the fix of [J24](J24-import-exhausts-memory.md), three members that are nearly out of memory refuse the updates that add data.

**Attempt that failed.** Each member dropped, after a second, the tombstone of a key that was created above the striped index. That passed the test of this bug, but 10 of
the simulator's first 292 seeds ended with members that disagree. The striped index is that of the slowest member, so another absent one can hold the creation.

A safe version needs a catch-up that also deletes the keys that the leader no longer has, a stored floor that holds the striped index back until then, and a new rule for
the pages of a rebuild. Giving the absent members up instead would leave a group with only three that can decode. Neither was built, because a mistake there loses data.

**Tests.** `TestJournalReusesTheKeysOfItsRecords` and `TestTransactionsReuseTheKeysOfTheirRecords`. `TestKnownBugD9DeletedKeysFillTheMemoryDuringAnOutage` shows what remains.
