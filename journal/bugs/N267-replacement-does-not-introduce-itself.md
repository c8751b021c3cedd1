# N267: a replacement did not introduce itself, so later commands were lost

**Found by** the independent check of the fix of [N239](N239-replacement-discards-later-commands.md), which had caused it. Most servers did not get the catalog of a server from
`node replace --accept-data-loss`. If the metadata group then returned, an acknowledged import was lost, in 8 of 15 runs.

**Cause.** A server introduces itself when it dials a connection, but only if its listener exists. The check of N239 dials before that, and the pool kept those connections.

**Fix.** `Listen` reports the connections that precede it.

**Cost.** A connection that is being dialed at that moment can carry two introductions.

**Test.** `TestListenReportsTheConnectionsThatPrecedeIt`. `TestConnectedReplacementLeavesTheLogWritable` is the finder's case. Since the [fix of N265](N265-second-start-skips-the-check.md), a replacement has no such catalog.
