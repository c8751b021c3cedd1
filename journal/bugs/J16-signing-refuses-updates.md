# J16: one accepted update made `zone sign` refuse all others

**Found by** the check of suspected bugs.

**How it showed.** After an NS record was added at a split point during `zone sign`, the command started again with the zone frozen, for 28 to 38 s.

**Cause.** The signed copy could not apply that change, and any such failure led to a freeze throughout.

**Fix.** The work on format 3 applies zone cuts at split points to the copy. After another failure it copies the zone again without a freeze, and freezes
throughout only after three, so that the command ends. The original case passes on real processes.

**Cost.** Up to three further copies of the zone, if updates keep changing a DNAME record at its apex.

**Test.** `TestRebuildFollowsZoneCutsAtSplitPoints`.
