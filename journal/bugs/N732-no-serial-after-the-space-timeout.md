# N732: a busy zone gets no serial while one of two groups refuses all updates

**Found by** a tester of the fixes for full disks.

**How it showed.** The other group went on acknowledging updates. In 4 of 5 runs the serial stood still for 40 to 60 s, although the history was dropped after the timeout of 30 s. Exports failed in all five, and AXFR got SERVFAIL.

**Cause.** Each dropped round interrupts the history, and postpones the serial by `raiseRetryDelay`, 2 s. After the first timeout every refused round is dropped at once, so the next drop precedes the serial.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN732BusyZoneGetsNoSerialAfterTheTimeout` is expected to fail. It shows the serial, and not the transfers. It passes if a dropped round does not postpone the serial.
