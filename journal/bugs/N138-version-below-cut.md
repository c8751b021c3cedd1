# N138: a name's version went backwards below a cut at a split point

**Found by** the independent check of the core, whose record of requests showed it 7 times.

It is the same bug as [N132](N132-version-below-occluding-split-point.md), which has the cause, the fix and the test.
