# N752: after an interrupted partial fill the changed names fail, and the cell stays ready

**Found by** the tester of the second fixes of stale answers.

**How it showed.** The only cell had `max_stale_age`, and was cut off while names were updated. Its link returned, and failed again during the partial fill.
Before the return all names got stale answers. Afterwards 30, 34 and 47 of 60 updated names got SERVFAIL in three runs, and four or five of the five servers stayed ready.
Release f74660f3 fails similarly through a full fill. This is a remainder of N701.

**Cause.** The partial fill overwrites the snapshot's values in `putDuringFill`, so `readSnapshotLocked` reports them as pending. The readiness check, `probeSnapshot`, reads only absent keys, which still succeed.

**Status.** The bug is open, and no fix has been attempted.

**Test.** `TestKnownBugN752InterruptedPartialFillLosesSnapshotKeysAndStaysReady` is expected to fail. It interrupts the partial fills of five members in virtual time, and reads the snapshot's keys and an absent key from their tables.
That last read represents `/readyz`, so a fix that changes only the daemon's probe must adapt the test.
