# B3: the documented registrar key could redirect the zone

**Found by** the review of access rights. The key changed the address of the zone's own name server, delegated a name above it, and added a wildcard.

**Cause.** A scope limited only types and the apex.

**Fix.** A credential that manages delegations can change no wildcard, no name server of the zone, and no name above one. That was already
built, and was verified by running the test, which tries all three changes on real processes. Independent checks then found two ways past the
cached list of name servers, N106 and N140, which have their own entries.

**Cost.** A front end reads the apex about once a second while such a key sends updates.

**Test.** `TestScopedCredentialsCannotTakeOverTheZone`.
