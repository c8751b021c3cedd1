# J6: between distant sites, referrals lacked glue and negative answers kept an old SOA record

**Found by** the review of documented limits, and reproduced by the independent check of suspected faults.

**How it showed.** With a round trip of 130 ms, 20 of 20 referrals had no sibling glue, and negative answers had the old SOA record 30 s after an
update.

**Cause.** An optional read got at most 100 ms, and its late result was discarded.

**Fix.** A late read now updates the shared values, and the wait is 100 ms longer than the mean lookup of one round. That alone passed the script, but
the mean starts at 0, and lookups of two rounds do not raise it. A new front end therefore still omitted glue. The wait now also covers the time that
the lookup itself has taken, up to 100 ms more.

**Cost.** A referral waits longer for glue whose group is down: by the duration of one round.

**Tests.** `TestDistantFrontEndHasGlueFromItsFirstReferral` and `TestLateReadRefreshesTheSOARecord`.
