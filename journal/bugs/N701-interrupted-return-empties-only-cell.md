# N701: an interrupted return emptied the tables of the only cell

**Found by** a tester of the stale answers.

**How it showed.** The link of a cut-off cell returned, and failed again during the fill. 30 of 60 names that had never changed then got SERVFAIL.

**Cause.** A shard remembered deletions only while it had an active cell group. After the revocation of the only cell no server had them, so each [partial fill](../recovery-of-cells.md) became a full one, which clears the table.

**Fix.** A shard remembers its deletions once it has had a cell group. The script now gets all 60 answers.

**Cost.** At most 3 bytes for each key, or 96 KiB for each shard, also after the last cell was removed.

**Still open.** A member clears its table if the core has restarted during the outage, or has forgotten deletions beyond its limit. An interrupted return then still ends the stale answers, and `/readyz` fails.
Keeping the old table during a full fill would double the memory of that shard, and was not tried.

**Test.** `TestOnlyCellKeepsItsTablesAfterARevocation`. `TestKnownBugN701RestartOfTheCoreClearsTheTablesOfTheOnlyCell` shows the rest.
