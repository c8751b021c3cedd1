# N204: a slow primary was never followed again after one timeout

**Found by** the independent check of the fixes for secondary zones. The fix of N75 had caused it.

**How it showed.** The first primary took 1.2 s for each response. After one timeout the cluster kept the fallback's old serial, despite a NOTIFY and a REFRESH of 5 s.

**Cause.** A primary that is asked last gets only a serial query with a timeout of 1 s, and each such timeout kept it last. A slow fallback was never followed for the same reason.

**Fix.** After such a timeout, the query is repeated in the background with the timeouts of a transfer. Its answer ends the timeout, and a newer serial starts a refresh.
The first version lengthened the next query's timeout instead, which was N210.

**Cost.** See N210.

**Test.** `TestSlowPrimaryIsFollowed`.
