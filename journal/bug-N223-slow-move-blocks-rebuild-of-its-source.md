# N223: a slow move blocks the rebuild of the member that it replaces (open)

**Found by** the independent check of the fix of N217.

**How it shows.** A member is being replaced over a link of 8 Mbit/s. It loses its disk, and is back after 5 s. Two further disk losses, 10 s apart,
then destroyed 3 or 4 shards in 2 of 2 runs. Without the move, or with an immediate restart, each disk is rebuilt in time.

**Cause, by reading.** The member's former Raft ID is silent, so `isMovingHealthyMember` is false and no join request displaces the slow learner.

**No fix has been attempted yet.** A join request from the server of the changing slot could displace a learner on another server.

**Test.** `test/knownbugs/slow_move_blocks_rebuild_of_its_source.py`.
