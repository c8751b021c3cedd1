# N635: the documented certificate rotation fails lookups in a distant cell

**Found by** a tester of the fleet's operations. At 380 ms from the core, about 50 lookups got SERVFAIL after `cert revoke` of the server's old serial.

**Cause.** A reload keeps the connections of the old certificate. The revocation closes them just when the server needs the new catalog version, which then takes three round trips.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN635RevocationOfTheOldCertificateFailsACall` is expected to fail. It shows the failed call on such a connection, and not the lookups.
