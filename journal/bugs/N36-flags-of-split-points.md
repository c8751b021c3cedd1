# N36: wildcards at split points stalled all zones, and could make the catalog unreadable

**Found by** the independent check of updates, and the review of the code.

**How it showed.** While one zone got a wildcard at each of thousands of split points, the lookups of other zones were late. With 131,073 of
them, no process could decode the catalog.

**Cause.** The catalog copied the zone's whole map of flags for each new flag, and nothing bounded that map. The decoder kept its library's limit of 131,072 pairs.

**Fix.** A command copies the map once, and the decoder's limit is 16 million. From format 3 on, the map ends at 8,192 flags. After that every marker
of the zone counts as flagged, which is always safe, because a flag only makes a lookup read one more stripe. An import or a rebuild moves the flags into the markers.

**Cost.** In a zone beyond that limit, a lookup below a marker also reads the split point. The further split points have no mirrors, like those that an import has flagged.

**Test.** `TestCatalogWithManyFlagsStaysReadable`.
