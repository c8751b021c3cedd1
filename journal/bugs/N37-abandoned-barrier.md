# N37: a client that disconnected during a read stopped the zone's updates for 5 s

**Found by** the independent check of the clients.

**How it showed.** About one of 40 abandoned `GET /zones/ZONE` requests stopped every update of that zone for 4.9 s. A read-only token sufficed.

**Cause.** The barrier was appended under the request's context. If that ended before the reply, the front end did not know the barrier's version, and could not release it.

**Fix.** Such a command outlasts its context by up to 2 s, and the caller then releases it. The lease of an import and the proposal of a change had the same flaw, and work so too.

The second part of the report, in which concurrent reads made the updates of a signed zone time out, no longer reproduced before this change.

**Cost.** A canceled command can return up to 2 s later.

**Test.** `TestCanceledExportLeavesNoBarrier`.
