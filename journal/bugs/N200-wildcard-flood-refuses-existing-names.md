# N200: a flood under an apex wildcard displaced existing names with a rare prefix

**Found by** the independent check of the fix of J19, which caused it.

**How it showed.** A resolver that carried random names for a zone with an apex wildcard lost over 99% of its queries for existing names such as `host7.customer9`, in any zone.

**Cause.** That fix judged the wildcard's names as prefixes. A rare prefix is suspect once most queries have one, so the flood made every rare prefix suspect.

**Fix.** That part of the fix of J19 is undone, so those names count as nonexistent again. [N203](N203-two-zone-flood-is-admitted.md) describes a second version.

**Cost.** A resolver that carries a flood loses the names of an apex wildcard, which is part of J19.

**Test.** `TestFloodThatRepeatsItsAbsentNamesLeavesTheExistingOnes`.
