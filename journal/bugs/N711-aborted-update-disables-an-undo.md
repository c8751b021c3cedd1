# N711: a copy of the mistaken update, or a refused update, disabled `zone undo`

**Found by** a tester of the fix of [N581](N581-diff-reverts-an-update-without-an-effect.md), which caused it. No release had it.

**How it showed.** One message deleted 20 delegations, and a retransmitted copy arrived after its serial. The undo restored none of them, and exited with 0.

**Cause.** A leader journaled a note when it evaluated its stripe, before the transaction was decided.

**Fix.** The lock holds the note, and only the release after a commit journals it. The note has the transaction's ID and counts in its `Commit` event, so it gets the same serial.

**Rejected attempt.** A note that is a unit of its own can follow the serial of its transaction, because the release follows the commit. It would then count as a later write against the undo of that very update.

**Cost.** A lock with a note needs storage format 5. Before that, an update of several stripes leaves no note, as in the last release. A note has at most 60 KiB instead of 64, so that it fits a lock with two values.

**Tests.** `TestUndoMatchesAModelOfUpdatesAndSplits` now has aborted transactions. `TestNoteOfATransactionIsNoLaterWrite` releases a lock late.
