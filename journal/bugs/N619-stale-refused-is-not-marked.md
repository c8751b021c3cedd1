# N619: a stale REFUSED was not marked

**Found by** the tester who recorded histories.

**How it showed.** A cut-off cell refused a zone that had been imported meanwhile with Extended DNS Error 20, as a current server would.

**Cause.** The listener returned for REFUSED before it looked at the staleness.

**Fix.** Such a response carries Extended DNS Error 3, with the text "not authoritative", and counts as a stale answer.

**Cost.** None.

**Test.** `TestStaleCellMarksRefusalsAndIsReadyOnlyWithAQuorum`.
