# N188: a change of the former primary committed after a promotion

**Found by** the independent check of clients and connectors.

**How it showed.** `zone promote --serial N` on a machine 100 ms away exited with 0. The primary had changed during the command, and the zone then had serial N+1 and that change.

**Cause.** The follower planned the delta under the catalog version of the promotion's freeze, and its commit waited for the thaw. It then wrote with that version, which
the shards accept until the promotion is published. By reading, the first update could then have joined serial N+1, as in N86.

**Fix.** The follower waits for the thaw before it plans, as an update does. A delta thus carries a version without the freeze, which the shards refuse once the freeze is published.

**Cost.** None.

**Test.** `TestDeltaOfTheFreezeDoesNotCommitAfterAPromotion`.
