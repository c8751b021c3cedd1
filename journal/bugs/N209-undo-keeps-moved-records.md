# N209: `zone undo` kept records that two splits had moved

**Found by** the independent check of the fix of [N194](N194-undo-misses-changes-in-one-serial.md).

**How it showed.** Two nested splits moved a name within one serial after the range. The command kept 1 to 5 of 30 untouched RRsets, as changed by a later serial.

**Cause.** A record counted as changed if the first key under which it appeared did so again. The middle key of two splits appears twice, and its shard can be read first.

**Fix.** A record counts if it was removed and then added under one key, or if all its changes have one key. A split adds it first, and never moves it back. That also finds a new registration that follows a split.

**Cost.** One entry in a temporary map for each removed record of a delta that is decoded.

**Test.** `TestOnlyUpdatesCancelARecord`. Its 11 orders are now in `TestOnlyUpdatesAreChangesOfARecord`.
