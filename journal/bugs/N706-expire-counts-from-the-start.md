# N706: a gateway or core server that starts during an outage serves a secondary zone past its EXPIRE time

**Found by** reading, with the fix of the local deadlines. It is open.

**How it shows.** The zone's status cannot be read, and the catalog cannot record the expiry. A process that starts then answers for a whole EXPIRE from its start, as far as the zone's shards have a quorum.

**Cause.** `secondary.ExpiryWatcher` keeps its deadlines in memory, and only the servers of a cell share them.

**Options.** None was built. Refusing the zone until its status was read would fail all its names whenever one shard is down at a start. Deadlines on disk need a new file format, and miss a new gateway.
Asking the core's servers for their deadlines, as a cell server asks its cell, is the most promising.

**Test.** `TestKnownBugN706GatewayThatStartsDuringAnOutageServesAnExpiredZone`.
