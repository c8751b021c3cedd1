# Contended updates on slow disks

**Problem.** With syncs of 80 ms, the scenarios of `test/fault/contention_test.go` [timed out](independent-check.md#contended-updates-on-slow-disks).
A write waits for the sync in flight and then for its own, so a round takes 160 ms. A lock is held for two rounds, which allows a key about three
transactions a second. No tuning changes that, so each transaction must carry many updates and none may be wasted.

| Cause | Change |
| --- | --- |
| Only unsigned updates of exactly the same keys shared a transaction, and one rejection or copy aborted it. | The front end evaluates all queued updates of one home shard, each with its own RCODE. |
| A signed update that lost a race released its locks, and all front ends raced again. | It keeps its position in each lock's queue, and signs again when it is first. |
| An update that had queued in its process counted as older than the running one, and aborted it. | Its priority is the time of its first attempt. |
| Updates got their turn just before their deadline, and timed out with the locks. | They give up two or three rounds earlier. |
| Each raise of the highest TTL and each new mirror aborted every signed transaction: 191 beside 474 commits in one trace. | The commit goes on if nothing else in the zone's entry has changed. |
| A copy of a decided update was shed like a new one. | A shed message costs one write that looks for its receipt. |

The leaders need no new operation, and no stored form changes.

## Measurements

The load of the scenarios ran for 20 s without faults, with syncs of 80 ms, as three clusters on 5 cores of a very busy machine. The last two
runs of each build alternated. The first ones were made earlier, without the other commits of that hour.

| Load | Count | Before | After |
| --- | --- | --- | --- |
| Shared names, unsigned | Decided messages | 95 / 77 / 78 | 471 / 453 / 412 |
| Shared names, unsigned | Answered copies | 6 / 7 / 6 | 229 / 210 / 210 |
| The ordinary load beside them | Decided updates | 2,167 / 2,355 / 2,093 | 1,847 / 2,034 / 1,968 |
| Shared names, signed | Decided messages | 20 / 22 / 22 | 193 / 151 / 138 |
| Shared names, signed | Answered copies | 5 / 4 / 2 | 91 / 55 / 60 |
| The ordinary load alone, in a small signed zone | Decided updates | 671 / 628 / 604 | 788 / 672 / 652 |
| The ordinary load alone, in a small signed zone | Restarts | 1,269 / 1,509 / 1,487 | 752 / 631 / 767 |

Only the fifth change, together with a part of the fourth, was measured by itself: it took the decided signed messages from 95 to 193, in one run each.
The loss of 6% to 15% in the ordinary unsigned load is not traced. With fast disks, 64 clients on two names made 260 updates a second before and 221 after, in one run each.

Four of the five contended scenarios had timed out before. All 71 tests of `test/fault` then passed with syncs of 80 ms, in one run.

**The small signed zone gains little.** Its updates conflict on pages, but have different home shards, and a receipt must lie in the home shard of its message.

**Nothing was gained at 250 ms between sites.** On an overloaded machine, 47 and 34 of 5,000 registry updates failed before, and 62 and 43 after. Most logged failures
are now conflicts that give up early, and were timeouts before. A round takes about 0.75 s there, so the deadline hardly allows a second attempt.

## What failed, and what was not built

The simulator found a livelock at seed 22. A kept attempt still held its reservation in a counter, so the next one expected a value that its own
release then changed. The front end now removes its own reservations from what it reads.

`TestJointUpdatesSeeAnEmptiedName` once exported an NSEC3 record with a bad signature. It was the first record of the chain, which none of the test's updates
changes. Over 500 further runs, 500 runs of the signing alone and 8 with the race detector passed. A loop of 22,549 runs then
failed once with the same error, and in that run both keys had the same tag. The test's verifier finds a key by its tag. The key manager never gives a zone two such keys,
but the test's fixture could, and now cannot. The keys of the first failure were not recorded, so its cause is inferred.

| Option | Why it was not built |
| --- | --- |
| Lock, read, write the values, decide | It holds the locks for three rounds. |
| Replace the value in a lock of the same attempt | A lookup could combine the first value with the commit of the second. |
| Store each receipt at the release of its home key, so that any updates can join | A refusal or a new import would miss a receipt that is still in a lock. This is the next step for small signed zones. |
| Read receipts without a log entry | It would save one round for a transaction that contains a copy, but needs a new request. |
