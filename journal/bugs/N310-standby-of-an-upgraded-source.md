# N310: a standby cluster does not follow the keys of its upgraded source

**Found by** the independent check of the restore fixes. A standby cluster restored a backup of the previous release. Its source was upgraded and changed
its KSK. `restore --replace` of the later backups kept the old KSK, and said so.

**Cause.** A standby follows only the backups that have the cluster ID of its record, and the previous release writes none. The record stays while the keys match it.

**Failed attempt.** The record took the ID of the first backup of another cluster with equal keys. The standby then followed its source. But two clusters that have
restored the same backup also have equal keys, so the backups of one replaced the served KSK of the other without `--with-keys`. Equal keys do not identify the source.

**State.** The bug is open. After one restore of a new backup with `--with-keys`, the standby follows its source again.

**Tests.** `TestKnownBugN310StandbyClusterDoesNotFollowAnUpgradedSource` is expected to fail. The attempt fails `TestEqualKeysDoNotIdentifyTheSourceOfAStandbyCluster`,
and `TestStandbyClusterFollowsAnUpgradedSourceAfterWithKeys` checks the workaround.

## Why it stays

Every backup from storage format 3 on names its cluster, so only a standby whose last keys came from an older archive is affected. That archive holds nothing but the keys
by which to recognize its source, and the failed attempt shows that two clusters can share them. Only the operator knows the source, and `--with-keys` states it once.
