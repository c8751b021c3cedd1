# N621: stale answers ended when the core's processes ran but could not serve

**Found by** a tester of cells.

**How it showed.** The servers of a stopped core started again without a quorum, and all 40 lookups in the cell then got SERVFAIL.

**Cause.** Any reply to a request for a lease counted as a reachable core, also that of a witness which grants nothing.

**Fix.** A server whose lease is about to end reads a random shard every 250 ms, as a current lookup would. It gives stale answers only while no such read has succeeded for 1.25 s.
A flag in the grant was the other option. It would have changed the wire format, and missed a core that loses its quorum while it runs.

**Cost.** Four reads a second from each server of such a cell that has no lease.

**Test.** `TestStaleAnswersOutlastACoreThatCannotServe`. `TestMemberIsIsolatedWithAMinorityOfTheCore` was deleted with `GetIsolation`. That hid [N700](N700-partial-core-outage-ends-stale-answers.md), whose fix changed the probe.
