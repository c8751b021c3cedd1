# N137: one dead primary still aborted a long incremental transfer of another zone

**Found by** the independent check of the fix of N115.

**Symptom.** A single large serial took 45 s to transfer. It started 9 times, and was unfinished after 100 s.

**Cause.** That fix protected only full transfers, on the assumption that an incremental one keeps its progress. It does so only between serials.

**Fix.** Every refresh that has a slot of its primary postpones a move. The first version counted the waiting ones too, which was N157.

**Cost.** A move can wait for one more attempt at a silent primary, which takes up to 30 s.

The fix of [N168](N168-slow-transfer-postpones-move.md) has replaced that wait.

**Test.** `TestIncrementalTransferOutlastsAMove`.
