# N98: a refused `restore --replace` had already reverted other zones

**Found by** the independent check of keys, commands and recovery.

**How it showed.** With one saved zone served as a secondary, the command exited with 1, and 16 to 38 of 60 other zones had lost their updates.

**Cause.** The conflict was found when that zone's import began. The work on format 3 found it earlier, but still restored the others.

**Fix.** Each conflict with a served zone is an `ErrZoneConflict`, and the restore lists them all before it changes anything. A zone whose saved
content is invalid still does not block the others, because the operator cannot resolve that.

**Cost.** The operator resolves the conflict first, or selects the other zones with `--zone`.

**Test.** `TestConflictingZoneChangesNoOther`.
