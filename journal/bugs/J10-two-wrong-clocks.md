# J10: two wrong clocks could date the signatures

**Found by** the maintainer's review, in the code.

**How it showed.** In a unit test, two members of the metadata group are a day ahead, and two are silent. The process took the wrong day, although
the documentation promises that two wrong clocks invalidate no signature.

**Cause.** Without a quorum, two of three responses sufficed.

**Fix.** Three clocks must agree. Otherwise a process continues from its last agreement. Each process now reads the time at its start and not at
its first signature, so that it can sign in a later outage.

**Cost.** A process that starts while fewer than three members answer with the right time cannot sign until they do. Two were enough before.

**Tests.** `TestMinorityOfWrongClocksIsIgnored` has the case. Two of its rows expected a result from two clocks; they now expect the error, because
no process can tell them from two wrong clocks. `TestTimeIsReadBeforeTheFirstSignature` is new.
