# N64: a rebuild over a slow link collapsed under its own retries

**Found by** the independent check of the storage core.

**How it showed.** A rebuild of 84 MB at 20 Mbit/s had finished 26 of 121 shards after 120 s, and its sources had produced 490 MB of pages.

**Cause.** A page was overdue after about 150 ms, less than its transfer took. It was then requested again, and no longer counted as in flight, so the
next shard started. Soon all shards were repeating their requests into one queue.

**Fix.** A server measures how long its link takes for a page. While pages of any shard keep arriving within twice that time, it repeats no
unanswered request and starts no further page. It still asks the voters that it has not asked, or that have refused, after the short timeout, so a dead source costs what it did.
It waits up to 4 s for the first copy of a page, whose size it cannot know. Catch-ups use the same measurement. The same rebuild now takes 43 s and 96 MB.

**Attempt that failed.** Measuring from the last request of any shard, with a backoff as in TCP, collapsed as before. The retries themselves kept the samples short.

**Cost.** A page whose requests or answers are all lost is repeated after 4 s, not 150 ms.

**Test.** `TestRebuildOverASlowLinkRepeatsFewPages`.
