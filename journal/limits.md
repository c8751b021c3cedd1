# The final design at full size, and its limits

**Questions.** One machine carries under 1% of the target's load, so it answers none of them.

1. Do [offloading](offloaded-lookups.md) and the [fixes for a pause](updates-in-a-pause.md) meet the target on 600 servers? Neither has run beside neighbors or 18 cells.
2. What do offloading and the [polls](cell-ticks.md) gain there, and how long does a fill with [digests](fill-digests.md) take?
3. At which rate of lookups, number of names, rate of updates and distance does the design break? Cells are alike, so a whole core and a few cells answer that.
4. What breaks with more cells, and with over 1,000 servers? Only the whole fleet shows that.
