# A10: a mass deletion pruned the history that could undo it

**Found by** the review of storage format 2.

**How it showed.** A minute after the deletion of 40,000 of 50,000 delegations, `zone changes` no longer had that serial.

**Cause.** The history's size limit followed the zone's present size, which each full transfer recorded.

**Fix.** The limit is four times the largest size that the zone has had, and at least 64 MiB. That size is the imported one plus the highest growth that the sequencer has seen.
A check of this fix found that a new generation, or the upgrade, forgets the earlier growth. The bytes that the zone has lost now count as a lower bound of its size.

**Cost.** The history takes more memory, up to that limit.

**Tests.** `TestHistoryKeepsAMassDeletion` and `TestHistoryLimitCoversTheDeletionOfAGrownZone` in `internal/dns/changelog`.
