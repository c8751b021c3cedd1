# N317: two receivers that cannot rebuild still hold up the other moves

**Found by** the independent check of the fix of [N307](N307-stuck-receiver-stops-all-moves.md). **It is open.**

**Symptom.** Two replacements reached only two sources. The replacement of a third server had 118 of 121 shards left after 200 s. With the two cut off entirely, it finished.

**Cause.** Not traced. Each stuck move is probably planned again when its learner is removed, and then uses the budget for another 30 s. A model of that with the controller's fake fleet did not show the bug.

**No attempt.** Remembering a stuck receiver was rejected, because slow but healthy receivers would then exceed the fleet's budget of moves.

**Test.** `test/knownbugs/two_stuck_receivers.py`.
