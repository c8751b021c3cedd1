# N286: the controller never challenges a stuck learner

**Found by** the independent check of the operator's tools. It is a remainder of [N235](N235-learners-displace-each-other.md). **It is open.**

**Symptom.** An emptied server reached only two sources. The replacement of a healthy server was unfinished after 200 s, and in another run after 520 s. It takes 50 s if the emptied server is cut off entirely.

**Causes.** The leader removes a stuck learner at once only for a server that waits, and the controller starts no move of a shard with a learner. It also counted a finished move
as running while its shard had any learner. The stuck server returned at once, so four finished moves used up the receiver's limit for a minute.

**Partial fix.** A move is finished once its receiver votes and the joint configuration has ended. It costs nothing. The finder's script still had 34 shards left after 200 s.

**Failed attempt.** If no other move could start, the controller also started those behind a rebuild on a member's own server. Alone, that left 27 of 121 shards after 200 s. With the partial fix, three of five runs
took 54 to 56 s, and the others had 1 and 9 shards left after 200 s. It was undone, because it caused [N306](N306-drained-server-joins-later.md), and did not cover [N307](N307-stuck-receiver-stops-all-moves.md).
A fix needs a request for a move that can be withdrawn.

**Tests.** `TestFinishedMoveDoesNotWaitForTheNextLearner` fails without the partial fix. `TestKnownBugN286StuckRebuildBlocksAReplacement` shows the remainder.
