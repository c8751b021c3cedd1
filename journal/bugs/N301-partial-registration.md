# N301: an interrupted registration of replacements was not completed

**Found by** the independent check of the fix of N265, as two leads.

**Symptom.** A recovery had given the catalog with the replacements to one server when it was interrupted. The repeated run restarted the metadata group
although other members had not stored that catalog. No loss was observed.

Each replacement also raised the version of that catalog by an eighth of the gap that the restart of the log skips. With eight or more, a server that alone
had stored it could have kept a version above that of a later recovery. This follows from the constants, and was not run on real processes.

**Cause.** The repeated run found the replacements in the newest cached catalog, and so had nothing to register. The version was raised once for each server.

**Fix.** The recovery sends the catalog whenever such a replacement takes a slot of the metadata group. It raises the version once for all replacements.

**Cost.** None in normal operation.

**Tests.** `TestRepeatedRecoveryCompletesTheRegistration` in `test/storage`, and `TestReseedSupersedesAnyNumberOfServersAddedWithoutLog`.
