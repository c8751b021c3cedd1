# J14: one group's outage stopped the renewal, and discarded every zone's history

**Found by** the check of suspected bugs.

**How it showed.** With one group down, the signatures of the healthy group's names expired. After 275 MB of updates to one zone in such an outage,
the IXFR of another zone returned the whole zone.

**Cause.** A pass of the maintainer pinned every shard. The sequencer started a new generation for any backlog above 256 MiB, a limit that had
protected its memory.

**Fix.** The work on format 3 had added passes that skip unavailable shards, and rounds in chunks, which need little memory but kept the limit. Now
only a zone whose own changes exceed 256 MiB loses its history, since no IXFR could deliver them. The cursor lists those zones, so a successor
completes the round in the same way.

**Not removed.** A limit for the whole backlog, because a round that cannot end within its 10 minutes would stop every serial. It is 4 GiB, or 256 MiB
once reading the backlog has taken 2 minutes. Below format 3 it is 256 MiB.

**Cost.** After a long outage, serials resume only when the whole backlog has been read twice. The servers hold it twice until the journals are trimmed.

**Tests.** `TestBacklogOfOneZoneKeepsTheHistoryOfAnother`, `TestSlowBacklogIsDiscarded` and, for the renewal, `TestZoneValidatesWithoutOneGroup`.
