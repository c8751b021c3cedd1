# N614: cells served a secondary zone past its EXPIRE time

**Found by** a tester of the status reports.

**How it showed.** With the primary and the core stopped, both cells still gave the old records 45 s after the last refresh of a zone with an EXPIRE of 15 s. BIND answered SERVFAIL.

**Cause.** Only the refresher in the core expired a zone, by a write to the catalog. The same held for the front ends of the core while the metadata group had no quorum.

**Fix.** Every front end keeps its own deadline for each secondary zone, on `CLOCK_BOOTTIME` (`secondary.ExpiryWatcher`). It reads the zone's stored status again after a sixteenth of the remaining time, between 1 s and 1 h.
Until it has read one, the deadline is EXPIRE after it first saw the zone. A cell server that starts takes the deadlines of another server of its cell.

A deadline in the catalog was rejected without being built: each refresh of each zone would be a publication to all shards.

**Cost.** One read of the core for each zone, front end and interval. Without the core a zone ends up to a sixteenth of EXPIRE, or an hour, early, and at most 7 s late.
A zone also ends if the shard of its status stays unavailable for the whole EXPIRE time. A gateway or core server that starts during an outage counts from its start, and a cell server answers until its cell has replied.

**Test.** `TestFrontEndKeepsItsOwnDeadline`, `TestFrontEndThatStartsWithoutTheCoreInheritsItsDeadlines` and `TestSecondaryZoneExpiresWithoutTheCore`.
