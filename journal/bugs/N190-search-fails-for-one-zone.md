# N190: one zone's transfer list failed every search for records

**Found by** the independent check of the clients, by reading. With `--transfer-from` on one zone, `search-data` answered 403 to every client outside that list.

**Cause.** A search exports one zone after another, and ended at the first export that was refused.

**Fix.** It leaves out the records of such a zone, as it does those outside the token's limits.

**Cost.** None.

**Test.** `TestSearchLeavesOutAZoneThatAllowsNoTransfer`.
