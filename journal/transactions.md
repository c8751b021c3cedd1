# Multi-stripe updates

The protocol is the designed one: status, intents, decision, then resolution. Two names take 3.0 and 3.1 times as long as one at the median (12.4 against 4.2 ms, 14.1 against 4.5 ms), against a target of 4. These points were left open. The alternatives were reasoned about, not built.

**The version of an intent.** Showing the stored version for both values gives one version two values. Before the commit a reader gets the old value with its old version, and after it the new value with the intent's. The resolution raises the version once more without changing the value, which would fail a conditional write based on the transaction's own result. Storing a logical version in every stripe would tax each lookup, so callers that need it (the HTTP API) wait for the resolution.

**Refusals.** A failed prerequisite also writes an intent, and the abort is a compare-and-swap from pending. Otherwise the verdicts of different stripes hold at different times, and the RCODE can be one that no serial order gives.

**Livelock.** Intents are written in parallel, so lock ordering is unavailable. Wound-wait by arrival time, kept across restarts, lets the oldest update finish. A pending record older than 1 s may be aborted by anyone. That rule alone would let two writers abort each other forever when a transaction takes over 1 s, so the timeout grows by the time that the update has already spent.

**Garbage.** A status record without intents is met by nobody, and finding it would need a scan of every shard. Status keys are drawn from 65,536 per zone instead, so the garbage is bounded and a later transaction meets and deletes it. A collision costs two round trips, with probability (transactions in flight) / 65,536.

**Pending zone changes.** Refreshing the catalog before the write is not enough: the write can arrive after the commit, when the old zone is purged, and be evaluated against nothing. Updates wait for the outcome.

**Checks.** `TestRandomInterleavings` runs 300 seeds of competing transactions, readers and exports, half with lost writes. Ten rules were removed one at a time (the reader's second read, each use of the barrier, the commit's catalog version, the old version of an intent, and others). The tests caught nine; the wait for a pending change survived and got its own test.

## Open: contended transactions time out on 2 cores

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
