# N55: bulk updates that named an unavailable group failed those of healthy groups

**Found by** the independent check of the DNS layer. Beside four such clients, 12 of 20 updates of 100 healthy names got SERVFAIL.

**Cause.** Large transactions share a fixed budget until their cleanup ends, and both the locks and the cleanup waited out their timeouts.

**Fix.** The original reproduction already passed after the work on format 3; which of its changes achieved that was not traced. Since the fix of
[N51](N51-locks-without-a-status-shard.md), a transaction that names a shard which is known to fail ends before it takes any of the budget.

**Cost.** That of N51.

**Test.** `TestTransactionTakesNoLockWhileOneOfItsShardsIsKnownToFail`.
