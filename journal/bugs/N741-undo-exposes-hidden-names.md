# N741: an undo restored the names that a DNAME record hid, and refused that record

The tester of an attempt at [N74](N74-update-that-knot-rejects.md) found it, and no release had it. Twenty names then had addresses that no serial had served.

**Cause.** That attempt checked the updates of an undo like those of clients. After the refusal of the whole update, the names ran concurrently, and a hidden one won.

**Fix.** The attempt was reverted, so that part of N74 is open again.

**Test.** `TestUndoRestoresWhatOnlyAnImportCanStore`.
