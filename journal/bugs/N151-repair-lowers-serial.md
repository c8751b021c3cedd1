# N151: the repair of a zone could still lower or repeat its serial

**Found by** the independent check of the fix of [N24](N24-recovery-lowers-serial.md).

**How it showed.** A zone lost its apex after a promotion, or just after an update of its SOA record. `restore --repair` then gave it a lower serial, and
`shard accept-loss` the same one.

**Cause.** The estimate started from the catalog's SOA record. That keeps the serial of the last full transfer in a secondary zone, and is absent for
some seconds after each update of the record.

**Fix.** A promotion stores the present record. While the record is not cached, the catalog keeps the former one from storage format 3 on, and the
estimate adds 2^30 to it. Without any estimate, a repair adds 2^30 to the serial of its source.

**The rest.** Updates that raised the serial by more than 2^30 could still leave it lower, until [the catalog recorded such a serial](N151-raised-serial.md).
At storage format 2, `zone import --replace` takes the serial of its file if nothing is known.

**Failed attempt at the rest.** With an increment of 2^31 - 2^24, a test that sets a date as the serial passed. But the result then counts as older
than any serial that is over 2^24 behind the catalog's, such as that of a backup or a secondary. A zone at 100,000,005 was repaired to serial 2, which works with 2^30. No increment
covers both directions, because RFC 1982 orders only 2^31 serials, and one update can skip nearly all of them.

**Cost.** A promotion takes three more catalog changes, while the zone is frozen.

**Tests.** `TestSerialRisesAboveALostUpdateOfTheSOARecord` and `TestAcceptedLossRestoresAnUncachedSOARecord` in `internal/dns/zoneio`, and
`TestFirstUpdateAfterAPromotionIsInTheNextDelta` in `internal/dns/secondary`.
