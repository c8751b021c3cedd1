# N86: the first update after `zone promote` never reached the former primary

**Found by** the independent check of the protocols, with BIND as the primary.

**How it showed.** The primary's last delta, the promotion and an update fell into one round of the sequencer. The update joined serial N,
which the primary already had with other content. It continued by IXFR, never got the name, and the documented rollback deleted it everywhere.

**Cause.** That of [A1](A1-soa-prerequisite.md). The fix of A1 made the original reproduction pass, but only hid the fault: the serial
now rose to N+1, which was all that the script looked for, and the delta from N to N+1 was empty.

**Fix.** `Promote` waits, under its freeze, until the history has every change of the zone. A later update is then in a later round.

It does not use `WaitUntilSealed`. A secondary zone with an interrupted history gets no seal until its primary's next serial, so a
zone whose primary is gone could never be promoted. Such a zone needs a full transfer anyway.

**Cost.** A promotion just after a delta waits for one round, and fails if the sequencer does not run within 8 s.

**Test.** `TestFirstUpdateAfterAPromotionIsInTheNextDelta`.
