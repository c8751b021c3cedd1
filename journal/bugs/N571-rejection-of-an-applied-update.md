# N571: an update got NOTAUTH and was applied

**Found by** a tester of outages.

**How it showed.** A server of the core was killed after it had applied an update from a cell. The copy went to a server with a wrong clock, whose NOTAUTH reached the client.

**Cause.** Only the core turned the rejection of a copy into SERVFAIL, and only after it had verified the signature. The cell also forgot an earlier copy that had ended with SERVFAIL.

**Fix.** The cell's `copyLedger` decides the outcome, apart from the loop that sends copies. It passes on a rejection only if no other copy is pending, has lost its response or has got SERVFAIL.

**Cost.** The cell cannot sign, so that SERVFAIL is unsigned unless a copy has returned one.

**Test.** `TestForward` and `TestACopyAfterServerFailureIsNotDefinite`.
