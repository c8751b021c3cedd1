# A whole core and one cell on machines

**Questions.** One machine cannot carry a core of 60 at 20,000 updates a second. Cells are alike, so the whole core and one cell of 30 are the smallest cluster that answers these.

1. Do the [fixes for a pause](updates-in-a-pause.md) bring the acknowledged updates to 99.9% on machines?
2. What do the [polls](cell-ticks.md) and the [offloading](offloaded-lookups.md) gain in a cell at the target's rate for each server, and what do they cost?
3. How soon do serials follow, with 70 ms between the core's sites and two domains paused?
4. Do the [parallel import](whole-zone.md) and the [faster fill](cell-fills.md) hold with an active cell?
