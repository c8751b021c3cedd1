# N278: NSEC records below a delegated split point stayed in the index

**Found by** the independent check of the clients and connectors.

**How it showed.** One update at a Knot DNS 3.2 primary delegated a name with 40 children, and deleted one child. Knot left the children's NSEC records outside its chain.
A secondary zone then proved NXDOMAIN with one of them, which is bogus, and a full transfer failed with "the NSEC chain is broken".

**Cause.** `Chain.AppendEntries` left out occluded NSEC records only within one stripe. The children of a split point have their own stripes, which the delta did not change.

**Fix.** An import leaves out the stripes below an anchor whose NSEC record skips its descendants. After a delta of a zone with NSEC, each edited leaf must link up over its whole range.
Otherwise the zone is transferred whole. That also covers the removal of the cut, and repairs a leaf that an earlier build has left wrong as soon as a delta edits it.

Within a stripe, occluded records are now left out only if the chain does skip them. Knot keeps the names below a DNAME record in its NSEC chain, and such a zone had been refused.

**Cost.** One full transfer for such a delta, and one more pass over the temporary file of an import with NSEC. A secondary zone no longer follows a primary that breaks its NSEC chain.

**Tests.** `TestChangeOfOnlyOneLinkNeedsNewPages`, `TestOccludedNSECIsNotIndexed` and `TestOccludedNSECRecordsMayBeInOrOutsideTheChain`.
On real processes, `TestSecondaryFollowsTheDelegationOfASplitPoint` and `TestCompleteChainsOfOtherSignersAreAccepted`.
