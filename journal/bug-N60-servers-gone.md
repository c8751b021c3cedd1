# N60: there was no recovery when three machines of a group were gone with their addresses

**Found by** the independent check of the operator's tools.

**How it showed.** `shard recover` needed the old servers at their old addresses, and `node remove` never ended, because their shards could not move.

**Cause.** The recovery restarted each shard only on its five recorded servers.

**Fix.** `shard recover --gone IDS` restarts the shards on another running server of each failure domain: the one that replaces the lost server, or else the newest.
The operator must name the servers, because three that are merely cut off would go on serving the old shard. It needs no catalog change, and so also works for the metadata group.

**Limit.** A domain without another server needs `node add`, which needs the metadata group. If that is lost too, as in a cluster of five, the way out is a new cluster and a restore.

**Cost.** None in normal operation.

**Tests.** `TestRecoveryWithoutTheLostServers` in `test/storage`. `TestKnownBugN60RecoveryWithoutASpareServer` there shows the limit, and is expected to fail.
