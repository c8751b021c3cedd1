# N715: a trim removed the latest serial, and the diff and the feed then refused the present one

**Found by** a tester of the diff and the change feed. It is partly fixed.

**How it showed.** Over 1 MiB of splits followed the latest serial, and the retention passed. `--diff --since` and `zone changes --from` then refused the present serial, and a current cursor got a gap in place of the next update.

**Cause.** Splits need no serial and count as sealed, so the trim removed them and the seal before them, although the next delta begins there.

**Fix.** A trim stops at the segment with the latest seal, unless disks or memory are short. The tester's script passes.

**Still open.** After the next serial, the trim judges those splits by their own age, and not by that of the seal that ends their delta. It can therefore cut a delta that is seconds old. A reader is told of the gap, and a secondary gets the whole zone.
A fix needs the time of that seal. Searching forward for it would read a large delta again for each trim, and one time in the head does not cover several such deltas. Neither was built.

**Cost.** A history can exceed its limit by the splits since the latest serial, and by one segment.

**Tests.** `TestTrimKeepsTheLatestSerialBeforeLargeSplits`, and for the rest `TestKnownBugN715NewDeltaIsTrimmedWithTheOldSplitsAtItsStart`.
