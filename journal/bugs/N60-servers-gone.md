# N60: there was no recovery when three machines of a group were gone with their addresses

**Found by** the independent check of the operator's tools.

**How it showed.** `shard recover` needed the old servers at their old addresses, and `node remove` never ended, because their shards could not move.

**Cause.** The recovery restarted each shard only on its five recorded servers.

**Fix.** `shard recover --gone IDS` restarts the shards on another running server of each failure domain: the one that replaces the lost server, or else the newest.
The operator must name the servers, because three that are merely cut off would go on serving the old shard. It needs no catalog change, and so also works for the metadata group.

**Second fix.** A domain without another server needed `node add`, which needs the metadata group, whose recovery needs a server in each domain. A cluster of five therefore
needed a new cluster and a restore. `node replace --accept-data-loss` now creates a server that no catalog lists yet. `shard recover --gone` adds it to the newest cached
catalog, under a higher version, and restarts the log from that. At first the new server carried that catalog itself, which [lost commands](N265-second-start-skips-the-check.md).

The flag is needed for the same reason as `--gone`. With a quorum of the metadata group it has no effect, and it refuses a server that runs.
At first this path also [ignored the logs on the remaining disks](N295-replacement-ignores-remaining-logs.md).

**Cost.** None in normal operation.

**Tests.** `TestRecoveryWithoutTheLostServers` and `TestRecoveryWithoutASpareServer` in `test/storage`.
