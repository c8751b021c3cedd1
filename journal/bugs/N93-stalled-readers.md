# N93: 250 stalled readers delayed the exports of every other zone by 20 s

**Found by** the independent check of the protocols.

**How it showed.** One token started 250 exports and read nothing. A read of another zone of 3 records took 20 s.

**Cause.** The exports waited in one queue, and each held one of 4 slots for 250 ms before it counted as slow.

**Fix.** Only one operation of each token, or of each address for a transfer, waits in that queue, so the clients take turns.

**Cost.** None.

**Test.** `TestClientsAreAdmittedInTurn`.
