# N700: the loss of one group of the core ended the stale answers of the only cell

**Found by** a tester of the stale answers. It was a regression from the fix of [N621](N621-stale-answers-need-a-silent-core.md), and in no release.

**How it showed.** With three members of the metadata group killed in a core of ten, 43% of 1,000 lookups got SERVFAIL, and at most one of five servers was ready.

**Cause.** The probe read one random shard, and one success ended the stale mode for all shards for 1.25 s.

**Fix.** The probe reads a sample of 16 shards of the whole cluster, and all must answer. Only a success replaces the sample, so an unavailable shard keeps the server in the stale mode once it was drawn.
A mode for each shard was rejected by reading: an answer that needs both a stale and a current shard would fail. The script now gets 1,000 stale answers, with five ready servers.

**Cost.** A server without a lease makes 64 reads a second instead of 4. While one group of the core is down, it gives marked stale answers for the other groups' shards too.
If that group has one shard in a hundred, the probes take about 1.7 s on average to draw it (calculated).

**Test.** `TestStaleAnswersStartWithTheLossOfTheMetadataQuorum`, which replaces the deleted `TestMemberIsIsolatedWithAMinorityOfTheCore` on real processes.
