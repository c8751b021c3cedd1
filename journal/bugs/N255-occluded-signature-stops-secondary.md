# N255: a signature at an occluded name stopped a signed secondary zone

**Found by** the independent check of the clients and connectors.

**How it showed.** One update at a Knot DNS 3.2 primary delegated a split point with 40 children, and deleted one child. The secondary zone
refused that serial and the next one as bogus. The release, which verifies nothing, followed both.

**Cause.** Knot removes the signatures of the occluded addresses, but leaves their NSEC records with signatures. `VerifyChanges` asked whether a
stripe is below a cut only if it had no signature at all, whereas `VerifyZone` skips every such stripe. The scan after the removal of a key
had the same mistake: it refused an occluded name whose leftover signature names only the removed key.

**Fix.** A stripe that fails verification is accepted if it is below a cut or a DNAME record and has no NSEC3 record, as in `VerifyZone`. The scan
reads the stripe of each name that fails, and applies the same rule.

**Cost.** After the removal of a key, one read for each occluded name with such a signature.

**Tests.** `TestSignatureOfAnOccludedNameIsIgnored` and `TestSignatureOfAnOccludedNameMayOutliveItsKey`.
