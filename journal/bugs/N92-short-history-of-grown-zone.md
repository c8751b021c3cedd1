# N92: a zone that had grown by updates kept only 1 MiB of history

**Found by** the independent check of the protocols.

**How it showed.** A zone of 14 MB lacked its last 2 MB of changes after a minute.

**Cause.** Only an import or a full transfer recorded the size from which the history's limit followed.

**Fix.** The sequencer tracks the zone's growth, and the limit is at least 64 MiB; see [A10](A10-mass-deletion-prunes-history.md).

**Cost.** That of A10.

**Tests.** `TestHistoryKeepsAMassDeletion` and `TestHistoryLimitCoversTheDeletionOfAGrownZone` in `internal/dns/changelog`, whose zones grow by updates.
