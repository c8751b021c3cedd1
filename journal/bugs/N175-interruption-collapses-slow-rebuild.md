# N175: an interruption of a slow link collapsed a rebuild

**Found by** the independent check of the operator's tools. It remained of N64, and the fix of N156 had made it worse.

**How it showed.** A link of 4 Mbit/s was interrupted for 8 s. After 150 s, 38 of 41 shards were not rebuilt, and the sources had produced 700 MB of pages for 17 MB of data.

**Cause.** During the interruption every shard repeated its request each 150 ms. TCP kept those requests, and the sources later answered each with a page. Those pages
were no longer awaited, so they did not count as use of the link, and the shards repeated their requests again.

**Fix.** After 5 requests without any reply from a source, or 17 in an evacuation, that source gets one a second. A page that is no longer awaited counts as use of the link again,
unless it took over 4 s. The rebuild now takes 81 s and 28 MB. Without the interruption it takes about 63 s.

**Attempts.** In the simulator, with 12 MB of data, the sources sent 62 MB without either part, 30 MB with only the second, 21 MB with only a limit of 8, and 19 to 20 MB with a limit of 5.
The second part stays, because each reply lifts the limit. Without it, a link of 0.8 Mbit/s kept filling with pages that came too late.

**Cost.** A source that returns is asked up to a second later. At 2 Mbit/s the same rebuild of half the data still takes 132 s and 25 MB.

**Test.** `TestInterruptedRebuildOverASlowLinkRepeatsFewPages`.
