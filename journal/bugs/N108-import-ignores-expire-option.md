# N108: `zone import --follow` ignored the primary's time to expiry

**Found by** the independent check of clients and connectors.

**Symptom.** The primary reported 12 of 40 s. The cluster served the zone for 40 s, and reported that time to its own secondaries.

**Cause.** The import counted as a refresh with the whole EXPIRE time, and only a new serial can shorten that time (RFC 7314, section 4).

**Fix.** The stored status says that its time is that of the import. The first successful refresh, which follows at once, replaces it.

**Cost.** The status has one more optional field.

**Test.** `TestFirstRefreshTakesThePrimarysTimeToExpiry`.
