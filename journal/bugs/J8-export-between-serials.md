# J8: a secondary that loaded an export diverged under the same serial

**Found by** the check of the suspected faults.

**How it showed.** A record was added, exported and deleted within the interval of one serial. NSD loaded the file, continued by IXFR, and served that record for good.

**Cause.** An export showed the zone at one instant, with the serial of an earlier one.

**Fix.** `zone export` and the API's export wait until the acknowledged updates have a serial, and then read that serial's content, as AXFR does.
A backup keeps the snapshot of one instant. It must work without the sequencer, and a restore chooses a new serial anyway.

**Cost.** An export waits for the next serial, and fails after 8 s without one. It no longer pauses the zone's updates.

**Test.** `TestExportHasTheContentOfItsSerial`.
