# N572: cells kept forwarding to a server without a quorum

**Found by** a tester of the connectors and a tester of outages.

**How it showed.** One server of the core lost its links to the others, or all its datagrams, and still reached the cells. Up to a fifth of their updates failed for as long as that lasted.

**Cause.** A probe succeeded unless the server was draining.

**Fix.** A probe starts a quorum check in the background, and every response carries the last result. A server without a quorum is used only if no other answers, and the updates that wait for it are copied to
another one. In the reproduction, 520 of 520 updates and 78 of 78 `PATCH` requests succeed.

**Cost.** A server of the core makes up to 12 reads a second while it is probed. An API request is never sent twice, so one that is sent before a check has failed still gets 503.

**Test.** `TestUpdatesAvoidAFaultyServer`, `TestSessionsAvoidAFaultyServer` and `TestACellLearnsWhichServersOfTheCoreLackAQuorum`.
