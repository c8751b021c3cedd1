# N60: there was no recovery when three machines of a group were gone with their addresses

**Found by** the independent check of the operator's tools.

**How it showed.** `shard recover` needed the old servers at their old addresses, and `node remove` never ended, because their shards could not move.

**Cause.** The recovery restarted each shard only on its five recorded servers.

**Fix.** `shard recover --gone IDS` restarts the shards on another running server of each failure domain: the one that replaces the lost server, or else the newest.
The operator must name the servers, because three that are merely cut off would go on serving the old shard. It needs no catalog change, and so also works for the metadata group.

**Second fix.** A domain without another server needed `node add`, which needs the metadata group, whose recovery needs a server in each domain. A cluster of five therefore
needed a new cluster and a restore. `node replace --accept-data-loss` now adds the server to the newest cached catalog, under a higher version, and writes that into the new directory.
Nothing changes in the cluster until that server starts and [introduces itself](bug-N61-reinstalled-server-knows-no-peer.md). The recovery then restarts the log from that catalog.

The flag is needed for the same reason as `--gone`. With a quorum of the metadata group it has no effect, and it refuses a server that runs. Each such catalog must derive from the previous one,
so the command refuses to continue until the last replacement has started. A command that no server had cached is lost on this path, even if a remaining disk has it in its log.

**Cost.** None in normal operation.

**Tests.** `TestRecoveryWithoutTheLostServers` and `TestRecoveryWithoutASpareServer` in `test/storage`.
