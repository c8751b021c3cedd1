# N750: with the metadata group down, an update makes aliases and delegations fail

**Found by** the tester of the second fixes of stale answers.

**How it showed.** The core had ten servers, and the only cell had `max_stale_age`. Three members of the metadata group were killed, and updates of the other group's shards continued.
At the cell, all 32 aliases of updated names and all 29 delegations with updated glue in another stripe then got SERVFAIL, although the core answered about half of them. All five servers stayed ready.
Release f74660f3 gives stale answers to all of them.

**Cause.** The cell is not revoked, so it stores the new value, and the key leaves the snapshot. A lookup reads that key from the core and the unchanged one from the snapshot.
`finishStaleAnswer` rejects the mixture, and nothing repeats the lookup with current reads only.
This is a cost of the fix of [N617](N617-stale-answer-shows-half-an-update.md), which stays because an answer that shows half an update is worse.

**Status.** The bug is open, and no fix has been attempted. Repeating the lookup would answer only the half that the core can answer.

**Test.** `TestKnownBugN750UpdateWithoutTheMetadataGroupMakesAliasesFail` is expected to fail. It shows the aliases on real processes.
