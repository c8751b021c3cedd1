# N586: low memory in one cell trimmed the core's history to 1 MiB

**Found by** a tester of the write path and signed zones.

**How it showed.** Three servers of one cell had 24 MiB available for 5 s. Three updates took the history from 300 changes to 23.

**Cause.** The leader merged the cells' pressure into its group's, and applied it to every key. Cells store no history, so its refusal protected nothing. The sequencer answered any refusal by trimming down to 1 MiB.

**Fix.** The cells' pressure applies only to a write that changes a key with `IsInCells`. A real refusal trims as much as was added; see [the design](../history-under-pressure.md).

**Cost.** None.

**Tests.** `TestCellWithoutMemoryRefusesImportsAndThenGrowth` and `TestNewHistoryReplacesAsMuchOfTheOldest`. The script `cell_memory_erases_history.py` passes with 303 of 303 changes.
