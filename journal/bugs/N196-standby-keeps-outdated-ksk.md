# N196: a standby cluster stopped following the keys of the archive

**Found by** the second independent check of the operator's tools, as a lead. A unit test reproduced it.

**How it showed.** A cluster that is restored regularly started the same ZSK rollover as its source, with another key. It then kept its own keys at each restore, also after the source had rolled the KSK.

**Cause.** The archive's keys won only if every served key came from an [earlier backup of the same cluster](N118-later-archive-reverts-keys.md).

**Attempt.** The archive's keys also won if every served KSK came from that backup, and the archive had other KSKs. That caused [N207](N207-archive-reactivates-retired-keys.md), and was reverted.

**Why the behavior stays.** A standby cluster that has rolled its ZSK has the same state as a cluster that has taken over and rolled it. For the second, the archive's keys would drop a ZSK that resolvers have cached, and perhaps the KSK that the
parent names. A served zone is promised to keep its latest keys, and `restore` prints that it did, with the DS records of both sets. `--with-keys` states that the cluster is a standby, and the operations guide now says so.
