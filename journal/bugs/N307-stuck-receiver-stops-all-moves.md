# N307: one receiver that could not rebuild stopped the controller's other moves

**Found by** the independent check of an attempt at [N286](N286-stuck-learner-blocks-a-drain.md).

**Symptom.** A replacement reached only two sources. The replacement of another, healthy server had moved none of 121 shards after 240 s. With the first server cut off entirely, it finished.

**Cause.** The four stuck moves used the whole budget of a small fleet.

**Fix.** A move whose receiver has rebuilt no record in 30 s no longer counts against the fleet's budget. It still counts against the receiver's.

**Remainder.** In the finder's script, 117 of 121 shards now move. The other four have the stuck server as their learner, which is N286. So is the finder's second case, the replacement of a stuck server itself.

**Cost.** More moves than the budget can run at once if stuck ones resume.

**Test.** `TestStuckReceiverLeavesTheBudgetToOtherMoves` fails without the fix.
