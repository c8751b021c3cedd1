# N62: an obsolete replica blocked all moves to its server

**Found by** the independent check of the storage core.

**How it showed.** A server returned after its shards had moved and its four partners had been replaced. It kept its old records, and no shard moved back.

**Cause.** It asked only the members that it knew, and a server that had left the shard did not answer. A request to adopt the shard was ignored while
the old replica existed.

**Fix.** The work on format 3 made former members answer, and made the server ask its own failure domain if evacuations are on. That left the case
without evacuations and without any former member. A request to adopt that names a later epoch now makes the server ask that group.

**Cost.** Five messages for each such request.

**Test.** `TestObsoleteReplicaAcceptsAMove`.
