# Splitting subtrees online

A subtree that grew by updates stayed one stripe. It slowed to 68 updates/s and was refused at about 11,000 names, and import allowed
8,192 split points.

**Who splits.** The plan was a background split after a write that leaves a stripe oversized. Under a steady stream of updates the
value changes between the split's read and its lock, so the split would starve exactly where it is needed. The leader now refuses to
change an oversized stripe, and the refused writer splits it. That also converts the oversized stripes of format 1 at their next update,
with no scan. A single large addition is split after its response, since no later update may come.

**Availability.** A split needs the shard of every child, so one unavailable group would stop the updates of an available stripe. The
writer first reads one key of each shard, and changes the stripe as it is if that fails.

**Flags.** Listing every flagged split point in the catalog would bring the limit back for zones whose customers each have a wildcard.
The marker holds the flag that it was created with, and only a later flag goes to the catalog.

**Resent messages.** The receipt of a message is in the parent's shard, and a copy goes to the child's. Checking the parent for ten
minutes after each split would double the writes, all at one shard. The leader instead stamps the marker with the latest expiry of its
receipts, so only messages from about the second of the split are checked.

**The cache.** A copy-on-write map is quadratic for 100,000 markers. The first cache was a table of pointers to full names, because a short
hash could give a wrong route. That cost up to three cache misses for each level, and 11% of the CPU time in a reverse zone. It now holds two
64-bit hashes inline, which is more than a key has. An update keeps the answers that it has had, so its routes do not change midway.

**Empty split points** are in [empty-split-points.md](empty-split-points.md).

**Counters.** Below a split point with a million children, single creations and deletions cost the same as flat names, within the noise.
Updates of 50 new names cost 19 to 35% more CPU time, since each shard's part also locks and releases a counter. That was not profiled.
With no other child, on 3 busy cores, one run each:

| Updates/s | 10 shards | 200 shards |
| --- | --- | --- |
| 64 clients create 2,560 names, the split included | 1,161 | 664 |
| They delete all of them | 2,354 | 1,038 |
| 1, 8 and 64 clients each create and delete one name | 92, 177, 1,234 | 66, 165, 440 |

**The reverse zone** of 2 million records misses the target of 20%. These are ratios of CPU time per lookup to flat names in the same cluster,
from three alternating runs on a busy machine:

| Change | Ratio |
| --- | --- |
| Stripes of up to 3 KiB, which hold about 30 records | 1.83 / 2.14 / 2.00 |
| A split size of 1 KiB alone | 1.63 / 1.55 / 1.52 |
| A split above 16 names instead, with the inline cache and a cheaper suffix comparison | 1.53 / 1.62 / 1.34 |
| Also skipping owners by their last bytes | 1.35 / 1.40 / 1.56 |

In separate clusters the final ratio is 1.66 to 2.05, partly because flat names in the same cluster also pay for a miss in the marker cache.
Updates cost 1.19 to 1.50 times as much. A smaller split size for every stripe was rejected: it would split signed names with a few hosts, and a
signed split point cannot become a delegation.

Of the remaining 5.3 µs, about half follow from the 450 bytes of a stripe (kernel, copies, encryption, checksum), 1.2 µs from routing through five
levels twice, and 0.7 µs from the scan. Free routing and scanning would still leave 1.27. Only a stripe for each record would reach the target.
Here that takes four more levels and about a million markers, so it needs split points that skip labels or that partition by hash.

## Splits on slow disks

With syncs of 80 ms, 4 to 7 of 800 updates of a growing subtree got SERVFAIL, all during the first split. A split started after the updates that
needed it, so it was the youngest transaction and any of them could abort it. Competing splits and waiting updates then each locked the parent
only to learn of the marker. Giving the split priority, and ending the competing splits without a lock, left 0 / 0 / 2 failures. Reading the
marker after each wait left 0 / 0 / 0.
