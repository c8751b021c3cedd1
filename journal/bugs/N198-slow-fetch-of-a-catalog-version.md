# N198: a front end waited 1 s before it asked its peers for a catalog version

**Found by** the second independent check of the core under faults, as a lead. A unit test reproduced it.

**How it showed.** While the metadata group had no quorum, the first lookup of a front end with an outdated catalog took 1 s, and sometimes got SERVFAIL.

**Cause.** It asked other servers only after its read of the metadata group had timed out.

**Fix.** It also asks them after 100 ms, and continues as soon as one has supplied the version.

**Cost.** One more request to a server when a read of the metadata group takes over 100 ms, as it can between distant sites.

**Test.** `TestVersionComesFromAPeerBeforeTheReadOfTheLogFails`.
