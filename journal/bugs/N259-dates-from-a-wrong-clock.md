# N259: a wrong clock dated backups and the history of zones

**Found by** the audit of stored times that followed [N231](N231-barrier-from-a-wrong-clock.md), from leads of the independent check of the core. It was shown
by unit tests, not on real processes.

**Cause.** A backup took `CreatedAt` from the command's clock. A restore derives from it how far the serial must rise, which of two backups has the newer keys, and how old a
secondary zone is. A backup that was ahead, or a restore that was behind, therefore gave a serial below what secondaries may have seen. The sequencer dated the history
and the copy of the apex by its own clock, so one that was days ahead trimmed the history early.

**Fix.** All of them use the time on which three members of the metadata group agree, as does the estimate of a lost SOA record. The sequencer follows that time in the background,
and keeps its own clock while the two are within a minute.

**Cost.** A backup and a restore connect to the five members. A backup waits up to 2 s for them if the metadata group is down, and then uses its own clock.

**Tests.** `TestRestoredSerialIgnoresTheCommandsClock`, `TestHistoryIsDatedByTheAgreedClock`.
