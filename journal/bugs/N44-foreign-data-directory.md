# N44: one `data_dir` of another cluster stopped the whole cluster

**Found by** the independent checks of the storage core and of other systems' bug reports.

**How it showed.** A server started on the directory that the server with its ID had in an earlier cluster. About 30 s later every lookup
got SERVFAIL, also after the directory was removed and all processes were restarted.

**Cause.** The directory named only its server. It was found stale, but a stale disk keeps its catalog floor, which the pages of the scrub spread
to the other members. Every reply then demanded a catalog version that did not exist.

**Fix.** The directory stores the [cluster ID](N7-foreign-cached-catalog.md), and a server refuses another one before it sends or serves anything.
A directory of the previous release has no ID. A cluster whose credentials have one cannot own such a directory, and refuses it. An older cluster adopts it,
unless it holds Raft IDs and has never seen the incarnation in the marker. That is a foreign directory or a backup from before a rebuild, and `--stale` says which.

**Option that failed.** Dropping only the floor of a stale disk leaves its memberships and its record versions, which would spread in the same way.

**What remains.** A server of an older cluster that has no marker, or gets `--stale`, adopts a directory without an ID. Nothing on it shows its origin.

**Cost.** 18 more bytes in each synced batch.

**Test.** `TestDiskOfAnotherClusterIsRefused`.
