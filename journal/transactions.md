# Multi-stripe updates

**The protocol of format 1 is superseded by [format-conversion](format-conversion.md).**

## Format 1

The protocol is the designed one: status, intents, decision, then resolution. Two names take 3.0 and 3.1 times as long as one at the median (12.4 against 4.2 ms, 14.1 against 4.5 ms), against a target of 4. These points were left open. The alternatives were reasoned about, not built.

**The version of an intent.** Showing the stored version for both values gives one version two values. Before the commit a reader gets the old value with its old version, and after it the new value with the intent's. The resolution raises the version once more without changing the value, which would fail a conditional write based on the transaction's own result. Storing a logical version in every stripe would tax each lookup, so callers that need it (the HTTP API) wait for the resolution.

**Refusals.** A failed prerequisite also writes an intent, and the abort is a compare-and-swap from pending. Otherwise the verdicts of different stripes hold at different times, and the RCODE can be one that no serial order gives.

**Livelock.** Intents are written in parallel, so lock ordering is unavailable. Wound-wait by arrival time, kept across restarts, lets the oldest update finish. A pending record older than 1 s may be aborted by anyone. That rule alone would let two writers abort each other forever when a transaction takes over 1 s, so the timeout grows by the time that the update has already spent.

**Garbage.** A status record without intents is met by nobody, and finding it would need a scan of every shard. Status keys are drawn from 65,536 per zone instead, so the garbage is bounded and a later transaction meets and deletes it. A collision costs two round trips, with probability (transactions in flight) / 65,536.

**Pending zone changes.** Refreshing the catalog before the write is not enough: the write can arrive after the commit, when the old zone is purged, and be evaluated against nothing. Updates wait for the outcome.

**Checks.** `TestRandomInterleavings` runs 300 seeds of competing transactions, readers and exports, half with lost writes. Ten rules were removed one at a time (the reader's second read, each use of the barrier, the commit's catalog version, the old version of an intent, and others). The tests caught nine; the wait for a pending change survived and got its own test.

### Contended transactions timed out on 2 cores

`TestZoneCommandsDoNotDisturbOtherZones` runs 32 zone commands at once beside 16 clients that contend in pairs for three names. On 2
idle cores, 4 of 8 runs failed with one update at its timeout of 5 s; in a whole `go test ./...` on 2 cores, 54 did. No lookup failed
and no value was wrong. On 32 cores it failed in 1 of 3 runs of `.ci/run`, beside the clusters of all other packages. `make test` now
runs one package at a time. That removes the outside load, not the weakness; the test itself is unchanged.

I blamed the catalog: a leader rejects a write routed under an older version, and 32 commands raise it constantly. Three changes
built on that guess gained nothing and were dropped:

| Change | Runs that failed |
| --- | --- |
| Read the metadata log after a second rejection | 4 of 5 |
| A leader defers publications for 300 ms after a rejection | 5 of 8 |
| The same, and purges (which raise the catalog floor) once a second | 6 of 8 |

The latencies are spread broadly from 0.2 to 5 s while the commands run, which looks like a shortage of CPU time: a small import
costs 34 ms in the command and 90 ms in the servers, and a transaction has many sequential steps. That is not proven either.

## Format 2

The guess about CPU time was wrong. There were two causes. A publication for any zone made every write stale. And a writer resolved a
blocker and took its key in separate writes, so a younger transaction got in between: "the oldest always completes" was false. Shared
prerequisites, large updates and transfers collapsed for other reasons, so the protocol was redesigned once for all of them.

**Shared prerequisites.** Validating a prerequisite by a read after the locks costs two writes and a read, where a shared lock costs
three writes. It prevents write skew, but it is not linearizable with lookups. After the validation, the host can be deleted and a
lookup can still find the new name absent, so the registration commits after its prerequisite has failed. Readers would have to abort
such transactions, and several absent prerequisites cannot be read at one instant at all. Shared locks need no change in the reader or in
the checker, so they were chosen.

**Two rounds instead of three.** The status record is written in the same round as the locks, which a rate of half that of a single
write needs. A lock can then precede its status record, and aborting it must stop that record from arriving later. A tombstone for each
such abort could never be deleted safely. One number per shard, the abort floor, does the same, as CockroachDB's timestamp cache does.
Committing implicitly in one round was not built: every lock write would need the receipt and the catalog check.

**The oldest completes.** Releasing the blocker and locking in one write is not enough, because the blocker's own cleanup can come
first. The lock therefore records its oldest waiter. A first version sent the release and the lock as two items of one batch. Both values
then had the index of that entry, so one version showed two values, in 19 of 450 random interleavings. The release is now part of the
lock operation.

**A wrong optimization.** The decision first released the home shard's keys in the same entry, which saved one write in six. An entry is
atomic for writers and pins, but a lookup writes back one key, so until the acknowledgement the keys become visible one at a time. One
lookup saw a released key, and a later one the pending status. More than 10,000 simulator seeds had passed; a change of the timers
exposed it. `TestUnacknowledgedEntryDividesNoTransaction` is the scenario. Only a transaction that changes one key keeps the shortcut.

**Garbage.** A record in each shard, in a zone of its own, lets a leader find abandoned locks by a range scan of its disk. The status
record then needs no key list, so a transaction has no size limit.

**Conditions on values.** A general transaction compares a digest of the value. With versions, the release of an unrelated lock would
fail every signer's read-modify-write.

**Exports.** A snapshot in real-time order needs either a pause, or a message from writers to the exporter, or clocks: two updates of
different shards that never meet are otherwise indistinguishable in either order. A design without a pause marks every shard, then flips
one register that writers on marked shards read. It costs two entries per shard and snapshot, and was not built. Exports pause writers
for the pins, and transfers use the journal and the leaders' clocks.

### Measurements

5 servers and the clients on 8 cores, three alternating runs on an otherwise idle machine. The first pair was disturbed by its host.

| Change | Without | With |
| --- | --- | --- |
| Releasing the shared locks of 20 ms in one write: updates/s with a shared prerequisite | 2,675 / 3,329 / 3,082 | 3,465 / 3,641 / 3,558 |
| The same: CPU µs per update | 1,851 / 1,441 / 1,600 | 1,339 / 1,282 / 1,315 |
| Half the admission capacity, and shedding by the last duration: changes/s with 256 clients | 59,000 / 103,000 / 104,000 | 88,000 / 87,000 / 90,000 |

The smaller capacity costs 15% at 256 clients on a fast machine. It was kept because the larger one collapsed on a slow one: with a
fixed reserve of 1 s, transactions were admitted, took their locks and timed out, at twice the CPU time per change.

A shared prerequisite gives 0.42 to 0.44 of the rate without it, against a target of 0.5. The clients wait for their responses, so two
rounds against one bound the ratio at 0.5, and the first round waits for the slower of two shards. The lock of the shared key is also
rewritten whole, with 40 bytes for each of about 100 owners. Only a commit in one round would pass the target.

## Leases for repeated prerequisites

| Option | Rounds | Result |
| --- | --- | --- |
| Commit implicitly once every lock is in place | 1 | Not built. It keeps three writes, so the CPU time would bound the ratio near 0.45. |
| Merge concurrent updates into one transaction | 2 | Not built. It cannot pass 0.5, and one failure would affect all. |
| Mark the key, and let its writer fence every shard | 1 | Not built. It helps at any size, but a change of a popular host would need every shard. |
| Keep the shared lock, with a status record in the changed key's shard | 1 | Chosen. It needs no new operation at the leader. |

A lease serves one front end and one home shard. With 1,200 shards and 20,000 updates/s through a few gateways, no pair reaches the rate that
acquires one, and every update takes the two rounds. The third option is the one for that case.

Two orders matter, and each has a scenario. The owner must have its abort acknowledged before it releases a lock. And a blocked writer must
write the abort even if it has read one, because a read can show the abort before an earlier write under the lease is visible. A lease is left out
of the change journal, where an open lock would hold back the zone's serial for its duration.

With 64 clients on 3 busy cores, a shared prerequisite now gives 0.95, 0.83 and 0.88 of the rate without it, at 1.05 to 1.26 times the CPU time.

## Hot keys on slow disks

`TestContendedUpdatesSucceed` failed in CI with 93 SERVFAIL of 192 updates, after passing in every local run. Delaying each `fdatasync` by
30 ms (`strace -e inject`) reproduced it: 102 of 192. I expected a livelock, and there was none. A contended transaction took 167 ms and
an uncontended one 138, because each of its two writes waits for the sync in flight and then for its own. 64 of those in sequence exceed
the deadline of 5 s, so the protocol was near its limit and the limit was too low.

| Option | Result |
| --- | --- |
| Shorten the hand-over between transactions | At most 1.2x, by the figures above. Not built. |
| Lock, read the values, evaluate the queue at the front end, write | Would also batch failed prerequisites, but needs a third round and a new lock operation. Not built. |
| Join updates whose keys only overlap | A receipt must be stored with the decision, in the shard of the first changed name, and those differ. Not built. |
| Join the queued updates of the same keys, and run them separately if one fails | Chosen. It needs one new mutation, and several receipts in a write. |

64 clients send 3 updates each for the same two names, in either order, through 5 front ends on 6 busy cores. One run each:

| Delay of a sync | Before: ms per update; SERVFAIL | After |
| --- | --- | --- |
| None | 13.5; 0 | 2.7; 0 |
| 30 ms | 167; 102 | 29; 0 |
| 80 ms | Not run | 89; 44 |

On 8 idle cores, alternately, `BenchmarkContention` went from 98, 111 and 94 such updates a second to 681, 607 and 514.
Updates whose prerequisites mostly fail gain nothing, and pay one aborted transaction for each batch.

**Goodput collapsed under open-loop overload,** which no closed-loop benchmark had shown. Each queued transaction waited only for its
direct predecessor. When that one was shed, it started beside the one that was running, with half a second left, took locks and timed
out. A shed transaction now keeps its place in the queue until its own predecessors have left. Random updates of 1 to 3 of 4 names, half with
a failing prerequisite, at 400 a second for 12 s on 3 cores; results per second after the first 5 s, one run each:

| Zone | Before | After |
| --- | --- | --- |
| Unsigned | 3 to 10 | 40 to 71 |
| Signed | 10 to 30 | 36 to 63 |

**Signed zones queued too late.** An update read and signed first, so whatever it had waited with was outdated. Queueing before the read took
64 clients on one name from 43 to 295 updates/s, and on two names from 34 to 41. Those still lose races between front ends, at two attempts for each update.
