# N266: a slow learner blocks a faster rebuild across sites (open)

**Found by** the independent check of the fix of [N223](bug-N223-slow-move-blocks-rebuild-of-its-source.md).

**How it showed.** At a round trip of 100 ms, a disk rebuild that takes 12 s alone waited 42 s for a learner on a link of 20 Mbit/s. No learner was displaced
in 3 of 3 runs. A third disk loss 20 s after the second then destroyed 12 shards in 2 of 2 runs. Without the delay, the learner is displaced.

**Cause.** `updateEstimates` (`internal/kv/shard/trial.go`) multiplies the latency of one page by all pages of all incomplete shards. A rebuild scans 4 shards
concurrently, and an evacuation 16. If the round trip dominates the latency, the estimate is too high by up to that factor, and the leader keeps the learner.

**Fix.** None has been attempted. Dividing the estimate by the concurrency would make it too low on a link that is limited by bandwidth, so that slow rebuilds
could displace each other. An untested alternative is to measure the round trip separately, and to divide only that part of a page's latency.

**Test.** `test/knownbugs/slow_learner_blocks_distant_rebuild.py` is expected to fail. It depends on timing, and is inconclusive if the fast rebuild takes 15 s or more.
