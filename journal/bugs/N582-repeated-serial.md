# N582: after the serial was lowered, the feed skipped changes and a diff deleted later updates

**Found by** a tester who checked the reports of users.

**How it showed.** The serial went from 105 through 2,000,000,000 and 4,000,000,000 to 100. A cursor at serial 102 then listed 2 of 7 changes, without an error.

**Cause.** A cursor and `--since` named only a serial, and the search took its newest occurrence.

**Fix.** From storage format 5 on, a cursor has the position of its step in the history, which never recurs, and the feed continues exactly. `--since`, `--from` and an old cursor are refused if the history has their serial twice.
A mark that outlasts the history was not built: it would refuse every serial that the zone has ever had.

**What remains.** A serial whose first occurrence has already left the history is taken for its second one.

**Cost.** The check reads one segment, or the history before the latest run of ascending serials. `zone changes --url` of an earlier release cannot parse the new cursors.

**Tests.** `TestCursorOutlastsARepeatedSerial`, `TestRepeatedSerialIsRefused` and `TestCursorOfFormat4ContinuesAfterTheUpgrade`.
