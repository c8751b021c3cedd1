# N733: after `shard recover`, a new zone can refuse every DNS update for 5 minutes

**Found by** a tester of the recovery. With one of two groups recovered, 3 of 8 new zones refused 30 of 30 updates, also those of the intact shards.
The extended error names a missing quorum, which is false.

**Cause.** `retireAbsence` takes `PublishedExpiry`, which includes the [receipt floor](../receipt-floor.md). Every update of the zone then asks the shard of its probe key
for an earlier copy, and a recovered shard refuses that check. The write client reports the response `Expired` as an unknown outcome.

**Fix.** None yet. No data is lost, the refusal ends with that of the recovered shards, and the HTTP API is not affected.

**Test.** `TestKnownBugN733NewZoneRefusesEveryUpdateAfterARecovery` is an expected failure.
