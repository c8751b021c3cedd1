# N132: a name's version went backwards between front ends

**Found by** the independent check of upgrades, and separately by that of the core (N138).

**Symptom.** The name lay below two nested split points, and the upper one had a DNAME or NS record. A front end that had not met the lower one returned a lower version
than the others. No fault was needed.

**Cause.** That front end read the lower split point's marker as the name's stripe. The answer ended at the upper one before it looked at that stripe, so nothing noticed
the marker, and its version was sent.

**Fix.** Below a flagged anchor, a lookup follows a marker in its own stripe before it builds the answer.

**Cost.** One more round for the first such lookup at each front end.

**Test.** `TestVersionBelowAnOccludingSplitPointIsTheSameEverywhere`.
