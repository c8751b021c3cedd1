# N637: a cell's replacement server that dies during its fill cannot be removed

**Found by** a tester of the fleet's operations. With `storage.dead_server_timeout = "0s"`, `node remove` reported 20 shards left until its timeout, although another replacement ran.

**Cause.** With that setting the controller reports no server as dead, and `isAbandoned` ignores that a new member of a joining group is draining.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN637DeadReplacementKeepsItsJoiningGroup` is expected to fail.
