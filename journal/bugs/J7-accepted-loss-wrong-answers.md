# J7: `shard accept-loss` left wrong child counters and a broken chain

**Found by** a review of the runbook, and reproduced by the independent check of suspected bugs.

**How it showed.** With a healthy status, emptied split points got NOERROR, and no negative answer of a signed zone validated.

**Cause.** The command only lifted the damage flag. Counters and chain still described the lost names until someone ran `zone rebuild`.

**Fix.** The command scans what is left, including the damaged shards, and imports it under a new zone ID. The zone stays damaged until that import commits, so no
lookup sees the inconsistent state, and an interrupted command can be repeated. A rebuild in the background would have left a period of wrong answers.
A zone that is signed elsewhere cannot get a new chain, so the command refuses it if its chain is incomplete.

**Cost.** Not measured. Each damaged zone is scanned, stored and signed again, and refuses updates meanwhile. Three members of each recovered shard must run this build.

**Tests.** `TestAcceptedLossCountsTheChildrenAgain` and `TestAcceptedLossKeepsTheSurvivorsOfDamagedShards` in `internal/dns/zoneio`; `TestDisasterRunbook` in `test/storage` checks the chain.
