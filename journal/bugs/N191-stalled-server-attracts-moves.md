# N191: a server with a stalled disk blocked a drain, and `status` did not show it

**Found by** the independent check of the fix of [N174](N174-member-whose-syncs-hang.md). A drain moved none of 11 shards in 60 s.

**Cause.** The server did not report its stall. After its evacuation it was the emptiest of its domain, so the controller chose it for every move, and it refused each.

**Fix.** The status of a server has the stall. The controller treats such a server as unavailable, and `status` warns of it.

**Cost.** None.

**Test.** `TestServerWithAStalledDiskReceivesNoShard`.
