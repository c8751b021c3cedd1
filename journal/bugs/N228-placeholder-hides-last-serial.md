# N228: a placeholder hid the last serial of a deleted zone from a restore

**Found by** the independent check of the operator's tools.

**How it showed.** The serial was 2027010901 at the deletion, and a zone with serial 1 took the name. The restore gave serial 1017, which secondaries ignore.

**Cause.** The restore read the deleted zone's SOA record only if no zone was served, and the placeholder's deletion overwrote that record.

**Fix.** The record keeps up to 16 deletions of the name with their zone IDs, in a field that earlier builds ignore, and the restored serial exceeds all of them. A backup holds the ID of
each zone, so a deletion that precedes it does not count: otherwise a restore would undo a deliberate reset of the serial.

**Cost.** One read for each deletion, and two for each restored zone. With a backup of an earlier build or another cluster, every recorded deletion counts.

**Test.** `TestRestoredSerialExceedsThatBeforeAPlaceholder`.
