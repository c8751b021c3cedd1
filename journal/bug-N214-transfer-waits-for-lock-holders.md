# N214: at format 2, a full transfer waits for uncommitted transactions (open)

**Found by** the runs with slow syncs for [N172](bug-N172-fault-scenarios-without-cpu-time.md). The independent check of the changed tests noticed that no test in CI showed it.

**How it shows.** `TestContendedUpdatesDuringRollbackAndUpgrade` passes with `STRIPEDNS_TEST_SYNC_DELAY=80ms`, and fails from 150 ms, before `cluster upgrade`.
In a run at 200 ms, the serial rose 27 times in two minutes, but no AXFR completed. Of the 27 that failed, 14 got SERVFAIL after waiting 8 s for a serial,
10 began after the client's timeout of 5 s, and 3 had no quorum for a read. IXFR continued, and the history passed its checks.

**Cause.** A full transfer waits for the serial of every acknowledged update. The journals of format 2 record a transaction's locks and releases, but not its commit.
A transaction with an open lock may thus have been acknowledged already, so `journal.Select` holds back every later update of the zone until the release.
On slow disks, contended transactions hold some locks for seconds while they wait for others, and they overlap.

In virtual time, with writes of 500 ms, a transaction on unrelated names gives these waits for a serial:

| The transaction | Format 2 | Format 3 |
| --- | --- | --- |
| Commits at once | 4.0 s | 1.6 s |
| Holds its locks for 4 s more | The timeout of 8 s | 1.6 s |

**Why it is open.** Format 3 journals the commit, so `cluster upgrade` removes the cause. Three changes at format 2 were considered, and none was implemented:

- Journaling the commit would make old and new replicas apply a log entry differently.
- A transfer of the last sealed serial, without the wait, would lack acknowledged updates.
- The sequencer could read the status record of each open transaction, and order a pending one after the present instant. That needs no new stored data, but
  changes the rule that keeps serials in the order of the updates, and a sequencer of the previous release would still wait.

**Tests.** `TestKnownBugN214TransferWaitsForAnUncommittedTransaction` is expected to fail. `TestSerialDoesNotWaitForAnUncommittedTransaction` passes with the same inputs at format 3.
