# K23: the third level of pressure, or a large round, dropped acknowledged changes from the history

**Found by** the developers, as a known cost of [B-1](B-1-replacements-fill-disks.md).

**How it showed.** A round above 8 KiB at the third level, or above 1 MiB at the second, interrupted the history. The older history was trimmed to 1 MiB as well.

**Cause.** The sequencer treated `ErrDiskFull` as a defect of the zone's data, which a repetition cannot cure.

**Fix.** [The design](../history-under-pressure.md) stores such a round, or repeats it while the journals keep its changes.

**Cost.** While a round waits, no zone gets a serial, and full transfers fail as with an unavailable shard. A round that has waited for 30 s is still dropped, and the log says so.

**Tests.** `TestShortShortageKeepsTheWholeHistory`, `TestLargeRoundIsStoredWhileGrowthIsRefused`, `TestLargeRoundWaitsWhileEveryUpdateIsRefused` and `TestRefusedPartsWaitForSpace`.
They replace `TestNewHistoryReplacesTheOldestOnFullDisks` and `TestRoundBeyondTheMinimalHistoryIsDroppedOnFullDisks`, which required the loss. `TestHistoryWithoutSpaceForcesAFullTransfer` now covers the timeout, and `TestKnownBugK23LongShortageDropsALargeRoundFromTheHistory` shows the remaining loss.
On real processes, three disks reached the third level three times under 60 updates of 5 kB a second. The history of f74660f3 fell from 130 to 51 changes and had a gap. It now grew from 84 to 925, without one.
