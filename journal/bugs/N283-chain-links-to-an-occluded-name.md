# N283: an NSEC chain that linked to an occluded name was refused

**Found by** the independent check of the clients and connectors.

**How it showed.** PowerDNS 4.7 keeps a nested delegation, or a name below a DNAME record, in its NSEC chain. A secondary zone stopped following, and expired.

**Cause.** `Chain.AppendEntries` left every occluded NSEC record of a stripe out of the index. The fix of [N278](N278-occluded-nsec-below-a-split-point.md) made that depend on the NSEC record of the
occluding name, which repaired both reported cases. It still assumed that an occluding name without an NSEC record skips its descendants. PowerDNS gives a DNAME record below a zone cut none,
and links to the delegations below it. So 5 of 150 random zones from PowerDNS were refused with "the NSEC chain is broken".

**Fix.** Descendants are left out only if an NSEC record of the occluding name skips them. All 150 zones now pass `zone check`. With NSEC3, with and without opt-out, they passed before too.

**Cost.** None.

**Test.** `TestChainMayLinkToANestedZoneCut`.
