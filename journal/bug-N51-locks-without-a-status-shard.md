# N51: an update that named an unavailable group made names of healthy groups SERVFAIL

**Found by** the independent check of the DNS layer. A client retried an update whose first name was in a group without a quorum. Its other
names failed for 5 s after each attempt, and with a wildcard at the apex so did the whole zone.

**Cause.** The locks are written in parallel with the status record, and a lookup cannot resolve one without that record's shard.

**Fix.** The work on format 3 reads from the home shard before it locks a mirrored stripe, which covers the apex and makes the original
reproduction pass. Other names were still affected. A front end now remembers the shards that have failed one of its writes, and reads from
them before a transaction takes any lock.

**What remains.** The first transaction of a front end that has not met the failure still holds its locks until its deadline. Only writing
the status record first would prevent that, at the cost of a third round for every transaction.

**Cost.** One read for the first transaction after a failed write to one of its shards.

**Test.** `TestTransactionTakesNoLockWhileOneOfItsShardsIsKnownToFail`. `TestKnownBugN51FirstTransactionLocksHealthyNames` shows what remains.
