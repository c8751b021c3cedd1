# J15: a rolling restart failed a running export, backup or AXFR

**Found by** the check of the suspected faults.

**How it showed.** After three servers had restarted one after another, all three ended with "the member does not hold the pinned state".

**Cause.** Pins are only in memory, and an export could not start again once it had written something.

**Fix.** An AXFR or export pins the shards again, and continues after the last key that it has passed on. The history says what each key held at its serial, whichever
pin it comes from. A backup reads the zone again, since it spools it. `GET /zones/ZONE` and a rebuild that freezes its zone read one instant, and so still fail.

**Cost.** After a new pin, an unfinished shard is read from its start, and the changes since the serial are held in memory.

**Tests.** `TestTransferContinuesAfterItsPinsAreLost` and `TestBackupReadsAZoneAgainAfterItsPinsAreLost`.
