# N248: an incoming full transfer was not read while its zone was being frozen

**Found by** the independent check of the clients and connectors.

**How it showed.** With 40 ms or more between sites, a secondary zone of 16 MB never completed a full transfer from a Knot DNS primary with
default settings. `zone import --from-primary --replace` failed in the same way.

**Cause.** The first record made the import stage and freeze the zone, which takes many round trips and disk syncs. Nothing read the socket
meanwhile, and Knot closes a connection after its `tcp-io-timeout` of 500 ms.

**Fix.** The freeze still starts at the first record, but runs in another goroutine. The records go to the import's spool as before, so
the memory has the same bound. Only the compilation needs the result of the freeze, and waits for it. A failed freeze ends the import, also if the transfer failed too.

**Rejected.** A freeze before the request would pause the zone's updates, and use up a zone ID, for each primary that is unreachable or refuses the transfer.

**Cost.** An import that the freeze refuses reads until it next flushes its spool.

**Tests.** `TestTransferIsReadDuringTheFreeze` and `TestFailedFreezeEndsTheImportFromEveryPrimary`.
