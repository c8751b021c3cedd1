# N266: a slow learner blocked a faster rebuild across sites

**Found by** the independent check of the fix of [N223](N223-slow-move-blocks-rebuild-of-its-source.md).

**How it showed.** At a round trip of 100 ms, a disk rebuild that takes 12 s alone waited 42 s for a learner on a link of 20 Mbit/s. No learner was displaced
in 3 of 3 runs. A third disk loss 20 s after the second then destroyed 12 shards in 2 of 2 runs. Without the delay, the learner is displaced.

**Cause.** `updateEstimates` (`internal/kv/shard/trial.go`) multiplied the latency of one page by all pages of all incomplete shards. A rebuild scans 4 shards
concurrently, and an evacuation 16. If the round trip dominates the latency, the estimate was too high by up to that factor, and the leader kept the learner.

**Fix.** A trial also measures the part of the latency in which pages can have been on the link: it subtracts each source's round trip. The estimate is the
larger of that part for all shards, and the whole latency divided by the concurrency. Without a round trip it is unchanged.

- The round trip is the lowest of about 256 pings, and a trial waits for three pings to each of three voters. Pings behind a trial's pages would make a slow link seem distant.
- A trial whose duration TCP's slow start can explain is repeated once at once. The first page took 257 ms, and the next ones 147 ms or less.

**Failed attempt.** Dividing the whole estimate by the concurrency made a rebuild on a slow link displace an equally slow one.

**Cost.** A server's first trial waits for those pings. Across sites a trial can take two pages from each voter instead of one. No message has changed.

**Limit.** A learner that stalls in its first 3 s, as when one of its sources crashes, predicts a late end. An equally fast server can then displace it.
In the simulator that affected 6 of 16 shards once. The high estimate had hidden this across sites.

**Tests.** `TestSlowLearnerDelaysNoDistantRebuild` fails with the old estimate, and `TestSlowDistantRebuildsDoNotDisplaceEachOther` with the failed attempt. They replace a
script on real processes, which was inconclusive unless the fast rebuild alone took under 15 s; it takes 11 s. With the fix, that rebuild took 14 to 15 s beside
the slow learner in 3 of 3 runs, and no shard was lost. Two rebuilds on equal links of 20 or 60 Mbit/s did not displace each other.
