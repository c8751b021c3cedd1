# N169: a secondary zone refused full transfers after its backlog was discarded

**Found by** a developer, from an untried lead of the independent checks. The fix of J14 had caused it.

**How it showed.** A secondary zone took 275 MB of changes while one group was down. After the outage its export failed with
"the latest changes of the zone have no serial yet" until the primary had a further serial. AXFR waits in the same way.

**Cause.** A history that lacks a round is marked as interrupted, and full transfers wait for the next serial. The sequencer cannot raise the serial of a secondary zone.

**Fix.** Each transaction of a secondary zone is a whole delta, so the discarded round ends at a serial. The sequencer closes the gap with a partial seal and sends NOTIFY.
An IXFR from an earlier serial gets the whole zone, and an export that began before the gap still fails (N158).

**Cost.** None.

**Test.** `TestZoneIsTransferredAfterItsBacklogWasDiscarded`.
