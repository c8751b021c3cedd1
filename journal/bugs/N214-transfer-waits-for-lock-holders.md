# N214: at format 2, a full transfer waited for uncommitted transactions

**Found by** the runs with slow syncs for [N172](N172-fault-scenarios-without-cpu-time.md). The independent check of the changed tests noticed that no test in CI showed it.

**How it showed.** `TestContendedUpdatesDuringRollbackAndUpgrade` passed with `STRIPEDNS_TEST_SYNC_DELAY=80ms`, and failed from 150 ms, before `cluster upgrade`.
In a run at 200 ms, the serial rose 27 times in two minutes, but no AXFR completed. Of the 27 that failed, 14 got SERVFAIL after waiting 8 s for a serial,
10 began after the client's timeout of 5 s, and 3 had no quorum for a read. IXFR continued, and the history passed its checks.

**Cause.** A full transfer waits for the serial of every acknowledged update. The journals of format 2 record a transaction's locks and releases, but not its commit.
A transaction with an open lock may thus have been acknowledged already, so `journal.Select` held back every later update of the zone until the release.
On slow disks, contended transactions hold some locks for seconds while they wait for others, and they overlap.

In virtual time, with writes of 500 ms, a transaction on unrelated names gave these waits for a serial:

| The transaction | Format 2 | Format 3 |
| --- | --- | --- |
| Commits at once | 4.0 s | 1.6 s |
| Holds its locks for 4 s more | The timeout of 8 s | 1.6 s |

**Fix.** After each pass over the journals, the sequencer reads the status record of every transaction of format 2 that has an open lock and no change. One that is pending or aborted
holds only its own events in that round. A transfer reads the same records, and does not wait for those transactions. The timeout in the table became 2.6 s, and the fault test passed 2 of 2 runs at 200 ms.

The order of the serials is kept, because the status is read after the events. Every update that is complete in them has committed before that read, and a pending transaction commits after it.
The next round reads the status again, and a committed transaction holds later updates as before. So does one without a status record, which may have finished. Nothing stored changes.

**Rejected.** Journaling the commit would make old and new replicas apply a log entry differently. A transfer of the last sealed serial would lack acknowledged updates.

**Cost.** At format 2, a round or a wait for a serial that finds open locks makes one more read, of up to 1,024 keys. A sequencer or front end of the previous release still waits.

**Tests.** `TestSerialDoesNotWaitForAnUncommittedTransaction`, and `TestUpdateWaitsForACommittedTransactionThatWasPassed` for the order. The random simulation never runs at format 2.
10,000 seeds passed as it is, and 10,000 with `getFormatAt` changed to format 2. That is weak evidence: 300 such seeds did not detect a fix that also passed committed transactions, which the second test does.

`TestSerialKeepsTheOrderOfAPrerequisite` had relied on a pending transaction to hold a serial, and no longer failed without its rule. A committed one now holds it.
