# N570: a PATCH through a cell overwrote a later update

**Found by** four testers: of the connectors, of the limits, of outages, and the one who recorded histories.

**How it showed.** A `PATCH` waited in a paused server of a cell or of the core, or on a slow link. Its client wrote a newer value through another server 7 s later, and the old request then overwrote that.

**Cause.** A forwarded request had no arrival time, so its 5 s started anew in the core. The other changes had no deadline from their arrival at all, not even without a cell.

**Fix.** API requests use the [links of the updates](../forwarding-through-a-cell.md), and carry their arrival on the clock of the core's server. Every change, forwarded or not, is refused if it reaches its
handler over 5 s after its arrival, and ends 150 s after it.

**Cost.** A body must cross from the cell to the core within those 5 s, so 8 MiB needs a link of about 14 Mbit/s. The limit was 25 s, which [N721](N721-large-body-on-a-slow-link.md) restores for a new zone and a diff.

**Test.** `TestALateChangeIsRefused` and `TestChangesThatWaitedInAPausedServerAreRefused`. Three reproductions pass unchanged. The fourth counted the requests that had no response after 7 s, and the cell now
answers those with 503. A copy that counts every request without status 204 shows 11 of 19 names overwritten before the fix, and 0 of 7 after it.
