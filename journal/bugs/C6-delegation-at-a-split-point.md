# C6: a suspended domain could not be delegated again in a signed zone

**Found by** the comparison with Knot DNS. Once the NS records of a delegation with about 16 hosts were deleted, the hosts were signed and split, and adding the NS records again got REFUSED.

**Cause.** An update could not add or remove a zone cut at a split point of a signed zone, because the signatures below it lie in other stripes.

**Fix.** The front end finds those stripes and changes them in the same transaction. That was already built, and was verified by running the
test on real processes. It now needs format 3 ([N147](N147-cut-at-a-split-point-before-the-upgrade.md)).

**Cost.** Such an update scans the shards of the split point's children, and is refused above 16,384 names.

**Tests.** `TestSplitPointsOfASignedZoneCanBeDelegated` and `TestOcclusionChangesAtSplitPoints`.
