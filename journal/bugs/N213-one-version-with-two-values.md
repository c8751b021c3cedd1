# N213: one version of a name showed two values

**Found by** `TestContendedUpdatesOfSignedZone` with syncs of 80 ms. Two lookups, half a second apart, got different records under one version.

**Cause.** The fix of [N182](N182-retry-with-an-unchanged-name.md) gave an unchanged stripe the index of the entry that releases its lock. That entry can
also lock the stripe for the next transaction, whose new value gets the same index. A condition on the version of the old value then also held for the new one.

**Fix.** The unchanged value gets the preceding index. The stripe was locked without a change then, so no other value has that version.

**Cost.** None.

**Test.** `TestVersionsOfALockedKeyRiseAndHaveOneValue` passes a lock through 500 random owners.
