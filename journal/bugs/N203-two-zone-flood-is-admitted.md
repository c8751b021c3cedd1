# N203: a flood that was partly under an apex wildcard was admitted whole

**Found by** the independent check of the fix of J19, which caused it.

**How it showed.** A flood was 40% for a zone with an apex wildcard and 60% for another. Of the same resolver's queries for existing names, 74% failed.

**Cause.** The wildcard's random names counted as existing unless they were most of all queries, and each then took 2 off the resolver's suspect count.

**A failed attempt.** A table of their own made only the recurring ones count as existing. That passed the scripts of this bug and of N200. But in the model, a flood that
repeated 3,000 names then displaced 70% of the existing ones.

**Fix.** That part of the fix of J19 is undone.

**Test.** `TestFloodThatRepeatsItsAbsentNamesLeavesTheExistingOnes`. It failed on the second version while the model marked its names as those of a wildcard. The admission no longer has that mark.
