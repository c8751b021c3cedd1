# N66: an update that needed a child counter starved behind younger ones

**Found by** the independent check of the DNS layer. A registration below a split point, with a prerequisite on a busy name, got SERVFAIL in 4 of 6 trials.

**Cause.** The front end evaluates such an update, and requires the values that it has read. After a mismatch it released its locks, so its age did not help.

**Fix.** An attempt now keeps its locks until the next one replaces them. That was already built. The original reproduction passes, and a test
was added, which fails if the locks are released.

**Cost.** Younger updates of those stripes wait for one more round of reads and of locks.

**Test.** `TestUpdateThatNeedsACounterOutlastsYoungerUpdates`.
