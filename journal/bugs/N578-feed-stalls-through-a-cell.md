# N578: large TXT records stopped the change feed through a cell

**Found by** a tester of the connectors and a tester of the limits.

**How it showed.** After four updates with many `<`, `>` and `&`, `zone changes --follow` repeated one request without end.

**Cause.** JSON takes six bytes for each of those characters, so a page of 2 MiB exceeded the 8 MiB that a cell forwarded.

**Fix.** A response through a cell [has no limit](../forwarding-through-a-cell.md). A better estimate of the page would not have sufficed, because one entry can exceed 8 MiB.

**Cost.** None beyond that of N576.

**Test.** `TestALargePageOfTheFeedPassesThroughACell`.
