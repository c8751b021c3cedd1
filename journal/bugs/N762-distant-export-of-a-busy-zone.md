# N762: a distant export of a busy signed zone fails with "no serial yet"

**Found by** a tester of the undo. It is open, and it is the rest of N714.

**How it shows.** From 300 ms away, beside 100 updates a second, about one export in eight exits with 1, although the serial rises at least every 0.44 s. With f74660f3, 8 of 12 fail.

**Probable cause, not traced.** `readZoneState` starts again whenever a trim overtakes its read of the journals. That uses up the poller's 8 s, and `waitUntilSealed` then returns
`ErrNotSealed` without another read of the head.

**Test.** None.
