# N22: after many deletions in a signed zone, updates failed and signatures expired

**Found by** the independent check of transfers and DNSSEC.

**How it showed.** At a round trip of 40 ms, deletions failed after 2,000 adjacent hosts were gone. After 120,000, the renewal timed out and 81 of
86 signatures expired. A secondary zone expired after its primary had enabled opt-out.

**Cause.** Pages are never merged, so one chain record comes to span every emptied leaf. The editor learned each leaf from its predecessor, and
started its computation again after each read: n round trips and n squared decodings for n leaves.

**Fix.** The editor requests all leaves of an interval from the interior pages, in one round for each level (`requestDescendants`). The unit test went
from 756 rounds to at most 4. All three original cases pass; each deletion of 500 hosts takes 1.0 to 1.4 s at 40 ms. The work on format 3 had already let
a renewal pass continue after a failed batch.

**What remains.** A change of that one record still writes each of its leaves, about one for 20 deleted names. 120,000 adjacent names work. Far more
will again exceed an update's deadline, until `zone rebuild` builds the pages anew.

**Failed attempt at the rest.** A prototype merged each emptied leaf into its left neighbor, removed it from its parent, and left a page in its place that points to that
neighbor. `TestKnownBugN22EditWritesEveryEmptiedLeaf` passed, and so did `TestPagesFindEveryPredecessor` when it read only current pages. With the outdated interior pages that
front ends cache, that test got a wrong proof in its sixth step, after a split had reused the name of a merged leaf. Avoiding such names would not suffice: deletions from right
to left build a chain of pointers that exceeds `MaxPageVisits` for such a reader. Failed lookups are worse than updates that wait for `zone rebuild`.

**Cost.** None measured. The same pages are read.

**Test.** `TestRoundsOfAnEditDoNotDependOnItsLeaves`.
