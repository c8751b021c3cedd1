# N104: a secondary zone expired when its primary lowered the EXPIRE field

**Found by** the independent check of clients and connectors.

**Symptom.** Knot lowered EXPIRE from 4 weeks to 1 week. The last refresh then seemed 21 days old, and every lookup got SERVFAIL until the next REFRESH.

**Cause.** The age of the primary's copy was the old SOA record's field minus the EXPIRE option, but the expiry added the new field to it.

**Fix.** The age is computed from the SOA record that the transfer has brought.

**Cost.** One more read of the apex in each refresh from a primary that sends the option.

**Test.** `TestLowerExpireFieldDoesNotExpireTheZone`.
