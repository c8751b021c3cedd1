# N43: `cluster upgrade` crashed the metadata group if format 1 held a signed zone with a split point

**Found by** the independent check of the operator's tools.

**How it showed.** Seconds after the upgrade, each server that led the catalog shard died of a nil pointer dereference.

**Cause.** Format 1 stored a signed zone as an unsigned one. The automatic rebuild recognized the copy as signed by its records, and had no keys for it.

**Fix.** The work on format 3 had fixed it: a rebuild takes from the served layout whether the zone is signed. The original script passes.
One more way to the same dereference was left, an import of a signed file between the start of a rebuild and its staging. The rebuild now fails then.

**Cost.** None.

**Test.** `TestRebuildDoesNotTakeAnUnsignedZoneForSigned`, which panics without the fix.
