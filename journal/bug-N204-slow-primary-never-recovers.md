# N204: a slow primary was never followed again after one timeout

**Found by** the independent check of the fixes for secondary zones. The fix of N75 had caused it.

**How it showed.** The first primary took 1.2 s for each response. After one timeout the cluster kept the fallback's old serial, despite a NOTIFY and a REFRESH of 5 s.

**Cause.** A primary that is asked last gets only a serial query with a timeout of 1 s, and each such timeout kept it last. A slow fallback was never followed for the same reason.

**Fix.** After such a timeout, one query for each primary repeats it in the background, with the timeouts of a transfer. Its answer ends the timeout, and twice its duration is
added to the next query's. A longer timeout for all would have let a dead fallback delay the refreshes.

**Cost.** One further connection to a primary that does not answer.

**Test.** `TestSlowPrimaryIsFollowed`.
