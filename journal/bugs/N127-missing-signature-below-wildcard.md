# N127: a secondary zone with an apex wildcard accepted a name without signatures

**Found by** the independent check of clients and connectors.

**Symptom.** The primary published a serial in which one name had lost its signatures. Without the wildcard the cluster kept its last valid serial; with it, that name was bogus.

**Cause.** A stripe without signatures was skipped below any flagged anchor, since that can be a zone cut. A wildcard sets the same flag.

**Fix.** The stripe is skipped only if one of those anchors has NS or DNAME records after the change.

**Cost.** A delta with unsigned stripes reads each flagged anchor above them once.

**Test.** `TestOnlyACutExcusesAMissingSignature`.
