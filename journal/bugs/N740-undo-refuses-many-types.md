# N740: an undo restored nothing of a deleted name with over 45 types

The tester of an attempt at [N74](N74-update-that-knot-rejects.md) found it, and no release had it. The command kept all 46 RRsets, and exited with 0.

**Cause.** That attempt checked the updates of an undo like those of clients, which compares with the present, empty name.

**Fix.** The attempt was reverted, so that part of N74 is open again.

**Test.** `TestUndoRestoresWhatOnlyAnImportCanStore`.
