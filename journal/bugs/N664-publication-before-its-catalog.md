# N664: if the core failed just after a revocation, every cell failed every lookup and stayed ready

**Found by** a tester of recorded histories.

**How it showed.** The core was killed as soon as `cert revoke` had returned. All 10 cell servers then failed every lookup, and `/readyz` returned 200.

**Cause.** A member demanded a published catalog version in its replies at once, but its server fetched that version up to 500 ms later. Most publications carry their commands. Those during a rotation
of the datagram secret, and those above 16 KiB, do not. A server also asked its own cell for the catalog only by chance, and the readiness probe ignored a missing version.

**Fix.** A member applies and reports a publication only once its server has the version, which it fetches at once. Later invalidations of that shard wait behind it, so the leader sees a delay of the network.
A publication therefore commits only after a quorum of each group has the version, and the other servers ask a group of their own cell for it. `/readyz` fails if a version that one probe has shown is still missing at the next.

**Rejected.** Attaching the commands for each realm would send a new secret in a datagram that the withdrawn peer can read, and would not cover large commands. Fetching at once without the wait leaves a window of a round trip.

**Cost.** A publication without commands, and the updates behind it, wait for one fetch by each cell: 20 ms and a round trip to the core. Before, the cell's lookups waited for it.
A cell that cannot fetch the catalog is revoked like one that is slow.

**Tests.** `TestPublicationWaitsForItsCatalogVersion`, `TestCellsAnswerIfTheCoreFailsJustAfterARevocation` and `TestServerIsNotReadyWhileItLacksTheCatalogOfItsShards`.
