# N196: a standby cluster stopped following the keys of the archive

**Found by** the second independent check of the operator's tools, as a lead. A unit test reproduced it.

**How it showed.** A cluster that is restored regularly started the same ZSK rollover as its source, with another key. It then kept its own keys at each restore, also after the source had rolled the KSK.

**Cause.** The archive's keys won only if every served key came from an [earlier backup of the same cluster](bug-N118-later-archive-reverts-keys.md).

**Fix.** They also win if every served KSK came from that backup, and the archive has other KSKs. While the KSKs are equal, the cluster keeps its own ZSK, which resolvers may have cached.

**Limit.** A cluster that has published a KSK of its own, or has backed up a key of its own, may have taken over, and keeps its keys. `restore` prints that, with the DS records of both sets.

**Cost.** None.

**Test.** `TestStandbyClusterWithItsOwnZSKFollowsAKSKRollover`.
