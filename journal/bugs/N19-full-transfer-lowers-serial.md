# N19: the fallback AXFR took a secondary zone back to an older serial

**Found by** the independent check of transfers, and the check against other servers' bug reports.

**How it showed.** Behind one address, a current primary answered the IXFR request and an outdated one the AXFR request. The zone went from serial 20 to 10.

**Cause.** The serial was compared on one connection, and the content came from another.

**Fix.** Every full transfer compares the serial of its content with that of the frozen zone before the commit. A lower one fails the refresh,
unless the zone has expired or has lost its apex.

**Cost.** One read for each full transfer.

**Test.** `TestFullTransferDoesNotLowerTheSerial`.
