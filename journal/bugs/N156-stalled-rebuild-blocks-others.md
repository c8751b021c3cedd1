# N156: a stalled rebuild blocked the rebuild of a healthy group

**Found by** the independent check of the fix of [N64](N64-rebuild-over-a-slow-link.md), which had caused it.

**How it showed.** A server rebuilt two groups, and the other members of one were paused. No shard of the healthy group was rebuilt in 60 s.

**Cause.** A page without any answer kept its place among the four in flight for 4 s, and did so again each time that it was started anew.

**Fix.** The 4 s count from the first request since any page arrived, so they end for all shards together. A shard that has given a page up does not wait again.
A page that took over 4 s no longer lengthens the measured interval. Leaving out those that are no longer awaited was part of N175.

**Attempt that failed.** Waiting only for sources that answer pings brought the collapse back, because the pings queue behind the pages.

**Cost.** None.

**Test.** `TestSilentSourcesDelayNoOtherRebuild`.

## The simulator's spreading attack

The fix of N64 also changed the random schedules, and none of the first 400 seeds finished a spreading attack any more. Three had before. Of 2,000 seeds, 44 did before,
28 after, and 36 after with only that fix removed. The attack now gets 300 steps in place of 120, so that more of the seeds that start one reach its end.
