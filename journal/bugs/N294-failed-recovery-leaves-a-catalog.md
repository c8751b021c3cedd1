# N294: a failed recovery left its superseding catalog on the replacement

**Found by** the independent check of the fix of N265.

**Symptom.** During a rolling upgrade, `shard recover --accept-data-loss --gone` failed at a member of the previous release, after it had given the replacement a catalog that supersedes the log.
The metadata group then regained its quorum and acknowledged an import, which that catalog later discarded.

**Cause.** The command installed that catalog before it had frozen the metadata group, so any failure in between had this effect.

**Fix.** It installs the catalog after the freeze. Before it changes anything, it refuses a group with a member of the previous release, and says to upgrade that server.

**Cost.** None.

**Test.** `TestAfterFreezeRunsWhileEveryReplicaIsFrozen` checks the order. The finder's script, which needs the previous release, passes.
