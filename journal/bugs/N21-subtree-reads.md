# N21: `GET` of a zone with a subtree token showed half of an update

**Found by** the independent check of the request history.

**How it showed.** Each update gave eight names one address. A token that was limited to those subtrees got mixed addresses in a quarter of its responses.

**Cause.** The API read each subtree's stripe once, at its own instant.

**Fix.** It reads them until a pass finds every version unchanged. An absent stripe has no version, so it is read first in the last pass, between two equal
reads of the others. After four passes, or with two absent stripes, the request takes an export, for which it needs no right to transfer.

**Cost.** Two reads of each stripe instead of one, if there are several. The export involves every shard.

**Test.** `TestSubtreesAreReadAtOneInstant` tries 64 schedules of updates between the reads.
