# N223: a slow learner blocked faster rebuilds of its shard

**Found by** the independent check of the fix of [N217](N217-slow-move-blocks-disk-rebuild.md).

**How it showed.** A member was being replaced over a link of 8 Mbit/s. It lost its disk, and was back after 5 s. Two further disk losses, 10 s apart,
then destroyed 3 or 4 shards in 2 of 2 runs.

**Cause.** A shard has one learner, and only the move of a healthy member gave way. The fixes of N160, N187 and N217 had each added one case. A table of five kinds
of slow learner against three kinds of fast request, for the same and for another slot, has 26 possible cases in the simulator, and 24 of them failed.
Among those was the replacement of a stopped member, which did not even displace the move of a healthy one.

**Fix.** One predicate, `restoresRedundancy`, now classifies both the learner and the request. If both restore redundancy, their speed decides
(`internal/kv/shard/displacement.go`). The learner reports its remaining time, and the waiting server times one page from three members (`trial.go`).
The learner is removed if it needs over twice as long. The factor doubles for a server that has displaced a learner and not finished, so a wrong
estimate cannot starve a slow rebuild. A leader also invites receivers beside a slow learner, for its own slot after 10 s.

**Rejected.**

- Precedence by kind, such as for the slot's own server: any kind can be the slow one.
- Turns of doubling length: they need no measurement, but restart both copies after two ordinary disk losses.
- Resuming a displaced copy: its old base is valid only while `Striped` stays below it, which would put safety at stake.

**Failed attempts.** Taking the learner's first predicted end as a deadline removed one that was 70% done, because its first records were small.
A second invitation after the learner's removal was refused by a receiver on a slow link, which then displaced the same move every 48 s.
An invitation now outlasts that removal, and the next turn is reserved.

**Cost.** A displaced learner loses its partial copy. A rebuilding replica sends one more message a second, and a trial one page from each voter, at most every 4 s.
Nothing is stored or replicated, and earlier builds ignore the new messages.

**Limits.** Two rebuilds of similar speed still take turns, and a faster one waits until the learner is 3 s old. A server or leader of an earlier build
displaces only what it did before. A new leader starts without the doubled factors. A trial needs three voters of the new build, because earlier builds
do not answer it. Across sites its estimate was too high ([N266](N266-slow-learner-blocks-distant-rebuild.md)).

**Tests.** `TestSlowLearnerDelaysNoFasterRestoration` is the table, with `TestUnsuspectedSlowLearnerDelaysNoEvacuation`. `TestLearnerKeepsItsTurn` and
`TestFailingRebuildStarvesNoSlowLearner` cover the bounds. `TestSlowDiskRebuildsDoNotDisplaceEachOther` had a fast spare for one of its two slow servers, and so
required this bug. That spare is now down.
