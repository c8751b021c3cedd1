# N143: a replacement repeated a serial if the sequencer was behind

**Found by** the independent check of the request history, by reading. A unit test then showed it; it was not run on real processes.

**How it showed.** The sequencer stalled in a round that held one update but not the next. An import waited 2 s for their serial, and then chose serial 3.
The old zone got serials 2 and 3 while the import loaded, so a secondary that had transferred it would never fetch the new one.

**Cause.** After that timeout, the import allowed for one more serial of the old zone.

**Fix.** It allows for 32. The zone is frozen, so only the round in progress and the rounds of a backlog can add one each.

**Cost.** The serial jumps after such a timeout.

**Test.** `TestImportExceedsTheSerialsOfAStalledSequencer`.
