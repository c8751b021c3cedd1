# N217: a slow move blocked the rebuild of a lost disk

**Found by** an independent check of the fix of [N187](N187-slow-move-blocks-evacuation.md).

**How it showed.** A replacement server was copying its shards over a link of 8 Mbit/s. Three other members restarted on empty disks 10 s apart.
None was rebuilt, and the shards lost their records.

**Cause.** A join request displaced the move of a healthy member only if the server of its slot had failed. A server on an empty disk answers pings.

**Fix.** A request from the slot's own server has the same precedence. That server asks to join only after it has lost or retired its Raft ID.
Only the move of a healthy member is displaced, so two rebuilds do not displace each other.

**Cost.** The displaced move loses its partial copy, and starts again when the controller repeats its request.

**Limit.** As in N187, a slow learner that restores redundancy still delays other rebuilds of its shard. The fix of N223 has removed this limit.

**Tests.** `TestSlowMoveDelaysNoDiskRebuild` fails without the fix. `TestSlowDiskRebuildsDoNotDisplaceEachOther` covers its bound.
