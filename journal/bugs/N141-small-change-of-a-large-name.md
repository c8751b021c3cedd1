# N141: a small update of large names stalled every leader

**Found by** the independent check of the fix of [N35](N35-quadratic-evaluation.md), which had made this case worse. An update of 2.5 KB
deleted an absent RRset at each of 120 names of 44,000 records. It got SERVFAIL, and so did updates of another zone.

**Cause.** That fix put every record of a touched name into a map, and sorted them all again: 38 ms for each name in place of 10.

**Fix.** `nodeEdit` and `rrsetEdit` keep the stored records as the sorted slice that they are, hold only the changes in maps, and merge the two.
Both versions gave the same results for 180,000 random operations.

**Result.** The update takes 0.5 to 0.8 s. No update of the other zone failed, and the slowest took 0.48 s.

**What remains.** A leader still decodes and encodes each stripe that an update names, in time that follows the stripe's size.

**Test.** `TestSmallChangeOfALargeNameCostsLittleMoreThanDecodingIt`, which counted 40,561 allocations before the fix.
