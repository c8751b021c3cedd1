# N11: a crash during a move gave a shard two leaders

**Found by** the independent review of how the project uses its libraries.

**How it showed.** A paused follower received a backlog of over 256 KiB and both configuration changes of a move at once, and was killed at
that sync. After its restart it won an election with two other members of the old configuration, while the new one acknowledged updates. On real
processes the shard's updates then failed. In the simulator one replica lacked an acknowledged write.

**Cause.** Raft requires the commit index to be as durable as the entries that come with it, because a member campaigns only after it has
applied every committed configuration change. `handleReady` saved a new commit index only with the next tick. Applying a change saves it too, but
a flush applies only 256 KiB. The member thus restarted two configurations behind, and the quorums of such configurations need not overlap.

**Fix.** An append that holds a configuration change saves the replica's state in the same batch. A change is proposed only after the previous
one is committed, so a member is now at most one configuration behind. Other appends still save nothing.

**Cost.** One more small record in a batch that is synced anyway, three times for each move.

**Test.** `TestCommitIndexIsSyncedWithMembershipChanges`.
