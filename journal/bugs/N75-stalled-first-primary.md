# N75: a stalled first primary delayed every secondary zone

**Found by** the check against other servers' bug reports, and the independent check of transfers.

**How it showed.** With the first of two primaries paused, 90 of 140 zones were stale after 100 s. `zone import` failed if its first primary was down.

**Cause.** Each zone waited for one of the primary's 8 slots, and then for its own timeout of 30 s. The import used only the first address.

**Fix.** After one timeout, every zone asks that primary last, including those that already wait for a slot. It regains its position when
it answers the serial query that a fallback gets at most every 30 s. The import tries each primary in order.

**Cost.** The zones still wait for that first timeout.

**Tests.** `TestPrimaryThatHasTimedOutIsAskedLast` and `TestImportTriesTheNextPrimary`.
