# N39: `zone keys policy` canceled a requested ZSK rollover

**Found by** the independent check of transfers and DNSSEC.

**How it showed.** After `zone keys roll NAME zsk`, a change of `--zsk-lifetime` left the old ZSK signing for the whole new lifetime.

**Cause.** `SetPolicy` set the due time of the pending ZSK to the present time plus the lifetime. That overwrote the 0 that marks a request.
For the same reason, shortening the lifetime from 90 to 30 days on day 80 postponed the rollover by 20 days.

**Fix.** `rescheduleZSK` keeps a request, and otherwise counts the new lifetime from the same time as the old one.

**Cost.** None.

**Test.** `TestZSKLifetimeChangeKeepsTheRollover`.
