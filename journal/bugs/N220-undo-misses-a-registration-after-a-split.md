# N220: `zone undo` deleted a name that was registered again after a split

**Found by** the independent check of the fix of [N194](N194-undo-misses-changes-in-one-serial.md), which had left this case as a limit.

**How it showed.** The range added a name. Within one later serial, the name was deleted, its stripe was split, and the name was registered again with the same record.
`zone undo` deleted that acknowledged registration, although it promises to keep an RRset that has changed since the range.

**Cause.** The deletion removes the record under the stripe's key, and the registration adds it under the new key. A split that moves the record yields the same two changes.
`sumChanges` inferred splits from the keys alone, which had also caused [N209](N209-undo-keeps-moved-records.md).

**Fix.** The history already identifies a split: its event is the only one whose new value has a marker that the old value lacks, and it holds every removal of the split.
A record whose changes cancel out now counts as changed if any other event has removed it. No stored format changes, so this also holds for existing histories.

**Cost.** Two headers are parsed for each removed record of a delta that is decoded. The temporary map of N209 is gone.

**Tests.** `TestNameThatIsRegisteredAgainAfterASplitIsKept`, and `TestUndoMatchesAModelOfUpdatesAndSplits`, which compares the command with a model that has no stripes.
