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

**Not built.** Unlinking empty leaves. Front ends cache interior pages, and a split would reuse the name of an unlinked leaf, so each reader would
need a way to detect an outdated page.

**Cost.** None measured. The same pages are read.

**Test.** `TestRoundsOfAnEditDoNotDependOnItsLeaves`.
