# N51: an update that named an unavailable group made names of healthy groups SERVFAIL

**Found by** the independent check of the DNS layer. A client retried an update whose first name was in a group without a quorum. Its other
names failed for 5 s after each attempt, and with a wildcard at the apex so did the whole zone.

**Cause.** The locks are written in parallel with the status record, and a lookup cannot resolve one without that record's shard.

**Fix.** A transaction reads from its home shard before it takes an exclusive lock in another. If the read fails, an empty write decides,
because a front end that reaches only the leader can write and cannot read. An update that the front end evaluates has just read that shard.

**Failed attempts.** The first fix read only before it locked a mirrored stripe, and then only from the shards that had failed a write of that front end.
The second read from every home shard for 30 s after a failure ([N159](N159-each-failed-shard-locks-names.md)). Both left each front
end's first transaction of an outage. Writing the status record first was rejected, because it adds a replicated write.

A group that fails after that read, and before the decision, still leaves locks that nobody can resolve. That holds for every two-phase commit.

**Cost.** One round of reads for each update that changes stripes in several shards and that the leaders evaluate. `TestRoundCount` expects it.

**Tests.** `TestFirstTransactionTakesNoLockWhileItsHomeShardFails`, `TestTransactionTakesNoLockWhileOneOfItsShardsIsKnownToFail` and
`TestTransactionCompletesIfItsHomeShardAnswersOnlyWrites`.
