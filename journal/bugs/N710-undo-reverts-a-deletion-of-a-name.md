# N710: `zone undo` restored records of a name that a later update had deleted

**Found by** a tester of the diff and the undo.

**How it showed.** A mistake deleted the NS records of a domain. Its registrar then deleted the whole name, which removed the DS record. The undo served the former delegation again.

**Cause.** The deletion of a name got a note only if it changed nothing. Otherwise the history showed only the types that had existed.

**Fix.** Each deletion of a name gets a note with the type ANY; see [the design](../later-writes.md).

**Cost.** About 50 bytes in the journal and the history for each such deletion. Before storage format 5 only an update of one stripe that its leader evaluates gets the note.

**Test.** `TestUndoMatchesAModelOfUpdatesAndSplits` now deletes whole names, alone and in transactions.
