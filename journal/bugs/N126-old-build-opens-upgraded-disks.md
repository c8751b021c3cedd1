# N126: the previous release damaged the disks of an upgraded cluster

**Found by** the independent check of the operator's tools.

**How it showed.** After `cluster upgrade`, two servers ran the previous release for a few seconds. They opened their disks and served, and `status`
was healthy. One lost disk then made the names with hints unreadable for good.

**Cause.** Nothing on the disk or in the messages between servers refused that build. It ignored the cached catalog, whose format it did not support,
started from the genesis file, and reduced values with hints to fragments without their trailer.

**Fix.** From format 3 on, a disk has a second key under the prefix of the server's state, on which every earlier build fails at its start. Envelopes
between servers get a new first byte, so such a build cannot join on an empty disk either. A server's cached catalog can lag behind its leaders,
so it also writes the key at the first such envelope, before any of its content, and sends only such envelopes from then on.

**Cost.** One more comparison for each batch and each envelope.

**Tests.** `TestPreviousReleaseRefusesAnUpgradedDisk` and `TestDiskFormatFollowsAPeerBeforeTheCatalog`.
