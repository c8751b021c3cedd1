# N57: an interrupted `shard recover` left members frozen for good

**Found by** the independent checks of the operator's tools and of the storage core.

**How it showed.** After a signal between the third and the fifth restart of a shard, the repeated command found nothing to do, and the shard kept 3 or 4 members.

**Cause.** The command skipped every shard with three serving members, and a frozen replica never joins.

**Fix.** The command also examines shards with a frozen member. If a quorum serves, it tells the frozen replicas to rebuild like stale ones.
Recovering the shard again would have damaged the zones that were restored meanwhile. A replica that thaws by itself when it hears of another membership
could do so while a recovery is still freezing the others.

**Cost.** None in normal operation. The stranded servers must run this build.

**Tests.** `TestRepeatedRecoveryAddsTheFrozenMembers` in `test/storage`.
