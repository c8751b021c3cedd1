# N242: a learner that had lost its Raft ID recreated its replica at each heartbeat

**Found by** the independent check of the storage core.

**How it showed.** The receiver of a move forgot its learner ID in a power loss. For a minute it created and deleted replicas about 80 times a second, with a log line and a sync each.
In the simulator, one shard caused 67 syncs in 10 s.

**Cause.** Each heartbeat to the lost ID created an empty replica, which learned that another server holds the slot and deleted itself.

**Fix.** A replica that was deleted once under a membership that names its server as the learner stays until the membership changes.

**Cost.** It asks for the membership once a second until the leader removes that learner.

**Test.** `TestLearnerThatLostItsIDKeepsOneReplica`.
