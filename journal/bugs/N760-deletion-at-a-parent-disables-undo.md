# N760: deleting a name that is no delegation disables the undo of every name below it

**Found by** a tester of the undo. It is open, and it is a regression of 954ec425.

**How it shows.** A mistake deletes 20 delegations below `co.example.`, and a later update deletes the name `co`, which has only a TXT record.
`zone undo` exits with 0, restores nothing, and reports each RRset as kept because of "the delegation co.example.".

**Cause.** Every deletion of a name gets a note with the type ANY, and `Plan.findConflict` takes ANY at an ancestor for a write of its NS records.

**Options.** None was built. An ancestor's ANY could count only if that ancestor has NS records now, or had some in or after the range.
However, a note that exceeds `MaxNoteSize` is also ANY at the name of the stripe, in format 4 too, and it must protect every name below. The two cases need different notes first.

**Test.** `TestKnownBugN760DeletionOfAParentDisablesTheUndo`. `zoneModel.isKept` must change with the fix.
