# N220: `zone undo` deletes a name that was registered again after a split (open)

**Found by** the independent check of the fix of [N194](bug-N194-undo-misses-changes-in-one-serial.md), which had left this case as a limit.

**How it shows.** The range adds a name. Within one later serial, the name is deleted, its stripe is split, and the name is registered again with the same record.
`zone undo` deletes that acknowledged registration, although it promises to keep an RRset that has changed since the range. This is a loss of data.

**Cause.** The deletion removes the record under the stripe's key, and the registration adds it under the new key. A split that moves the record yields the same two changes,
so `sumChanges` omits it from `Delta.Canceled`, and the plan sees no later change.

**Why it is open.** No fix has been attempted yet, because there was no time to test one. A fix must distinguish the events of a split from those of an update:
counting every change of key as an update would keep untouched RRsets, as in [N209](bug-N209-undo-keeps-moved-records.md).

**Test.** `TestKnownBugN220UndoDeletesANameThatIsRegisteredAgainAfterASplit` is expected to fail.
