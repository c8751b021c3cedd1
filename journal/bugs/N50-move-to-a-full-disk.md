# N50: moves ignored disk pressure, and the receiver exited

**Found by** the independent check of the storage core.

**How it showed.** A server reported that its disk was nearly full. A drain still moved shards to it, until it exited with "no space left on device".

**Cause.** Only evacuations looked at the disk. Neither the controller's plan nor the receiver did, and nothing ended a move once it had begun.

**Fix.** The plan gives no slot to a server under pressure, and that server refuses one. A learner that comes under pressure while it copies another
server's slot gives the move up, and deletes what it has. Pausing it would have kept the other members from reducing their full copies.
Treating a full server like one that is down was wrong too: it must still give shards to a new server.

**Cost.** A drain or a replacement waits while no server of the domain has room.

**Tests.** `TestFullServerGivesShardsAndReceivesNone` and `TestMoveEndsWhenTheReceiverRunsOutOfSpace`.
