# N212: a replacement got the same serial as the zone that it replaced

**Found by** an independent check of transfers. After `zone import --replace`, two transfers of one serial had different records, so a secondary kept the old ones.

**Cause.** A serial that lookups may have shown before one of its changes is followed by another, without any further update. The import waited only until every update
had a serial, and took the next one. The sequencer then gave that one to the frozen zone. A rebuild at format 2 did the same; at format 3 it stops the sequencer.

**Fix.** If such a serial is still due, an import leaves the margin of [N143](N143-serial-after-a-seal-timeout.md), and a rebuild at format 2 skips one serial. Waiting for it was
rejected, because that would lengthen the pause of updates by a round of the sequencer.

**Cost.** One more read for each replacement, and the serial can jump by 33.

**Tests.** `TestReplacementExceedsTheSerialThatFollowsAnAmbiguousOne` and `TestRebuildAtFormat2SkipsTheSerialThatFollowsAnAmbiguousOne`.
