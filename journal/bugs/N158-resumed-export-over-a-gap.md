# N158: a resumed export showed later records under its old serial

**Found by** the independent check of the fix of [J15](J15-rolling-restart-fails-exports.md), which had caused it.

**How it showed.** An export stalled while a group was down and the zone took 275 MB of updates. It then continued on new pins, exited with 0, and had later addresses under serial 2.

**Cause.** The sequencer had discarded the zone's backlog. The view looked for such a gap only in the generation and the number of batches, and neither shows it.

**Fix.** A view fails if the history is interrupted, or has a partial seal since its serial. The export then fails, or starts again if it has written nothing.

**Cost.** None.

**Test.** `TestViewIsNotExtendedOverDiscardedChanges`.
