# N205: a receiver that gave an evacuation up kept the partial copies

**Found by** the independent check of the fixes for storage. It remained of N50.

**How it showed.** After one crash, a receiver's disk became nearly full and it gave the evacuation up. It stayed under pressure, so every import was refused until the crashed server returned.

**Cause.** A replica deleted its records only when the member of its slot said that it counts, and that member was down.

**Fix.** The receiver deletes the copy when it gives up, since no quorum has counted on a learner that is still rebuilding. It then takes no evacuated shard for 10 minutes.
Without that delay it gave up 100 shards in under a minute, and imports still failed in between.

**Cost.** A server that has given a move up helps no evacuation for those 10 minutes, unless it restarts.

**Test.** `TestAbandonedEvacuationDeletesItsRecords`.
