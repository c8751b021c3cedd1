# N306: a drained server became a member a minute later

**Found by** the independent check of an attempt at [N286](N286-stuck-learner-blocks-a-drain.md), which caused it.

**Symptom.** While another server rebuilt, `node add` and `node drain` of a new server exited at once. That server later became a voter of four shards, until the controller moved them back.

**Cause.** The attempt asked receivers to wait behind a rebuild. Nothing withdraws such a request, and a drain does not count it.

**Fix.** The attempt is undone. Counting the waiting replicas was rejected without a trial, because one that is never admitted would block the drain for ever.

**Cost.** N286 stays open.

**Test.** `TestNoMoveWaitsBehindARebuild` fails with the attempt.
