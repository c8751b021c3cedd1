# N286: the controller never challenged a stuck learner

**Found by** the independent check of the operator's tools. It is a remainder of [N235](bug-N235-learners-displace-each-other.md).

**Symptom.** An emptied server reached only two sources. The replacement of a healthy server was unfinished after 200 s, and in another run after 520 s.

**Causes.** The leader removes a stuck learner only for a server that waits, and the controller started no move of a shard with a learner. It also counted a finished move
as running while its shard had any learner. The stuck server returned at once, so four finished moves used up the receiver's limit for a minute.

**Fix.** A move is finished once its receiver votes and the joint configuration has ended. If no other move can start, the controller also starts those behind a rebuild on a member's own server.
The first attempt had only the latter part, and left 27 of 121 shards after 200 s.

**Cost.** Such a move can delay a later one by 30 s.

**Result.** Three of five runs of the finder's script took 54 to 56 s, as long as its control. The other two had 1 and 9 shards left after 200 s, on a loaded machine. They were not traced;
the leader's wait doubles with each removal of the learner, up to a minute.

**Test.** `TestStuckRebuildDoesNotBlockAReplacement` fails without either part.
