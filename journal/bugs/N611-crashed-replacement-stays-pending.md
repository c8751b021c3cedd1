# N611: a killed `zone import --replace` sends every lookup of the zone to the core for 21 s

**Found by** a tester of outages. In a cell 100 ms from the core, a third of 30,000 lookups a second failed after the command was killed.

**Cause.** A pending change has no renewal, so the controller aborts it only after `changeTimeout`, which is 20 s. Until then each lookup of the zone reads the catalog.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN611CrashedReplacementStaysPending` is expected to fail. It requires the change to end within 5 s.
