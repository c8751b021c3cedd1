# N200: a flood under an apex wildcard displaced existing names with a rare prefix

**Found by** the independent check of the fix of J19, which caused it.

**How it showed.** A resolver that carried random names for a zone with an apex wildcard lost over 99% of its queries for existing names such as `host7.customer9`, in any zone.

**Cause.** That fix judged the wildcard's names as prefixes. A rare prefix is suspect once most queries have one, so the flood made every rare prefix suspect.

**Fix.** The wildcard's names have a table of their own. One that recurs counts as existing, and any other as nonexistent, as it did before that fix.

**Cost.** 16 KiB for each worker.

**Test.** `TestFloodUnderAnApexWildcardLeavesExistingAndRecurringNames`.
