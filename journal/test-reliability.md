# Tests that fail now and then

## Problem

Two CI runs in a row failed, the second on a test that fails rarely. CI runs compilers, unit tests and four cluster packages at once, on
one disk whose syncs can take tens of milliseconds or more. The aim was to find the other rare failures first, and to remove their causes.

## Method

Precompiled test binaries ran in loops for 100 minutes on 6 cores of a busy machine. As a rule two cluster packages shared 2 cores, and
three unit packages shared another 2. For 15 minutes four cluster packages shared 4 cores, and for 20 each had 2 cores alone. A seccomp
supervisor delayed each `fsync` and `fdatasync`, with the data on tmpfs.

| Condition | Syncs |
| --- | --- |
| Disk | The machine's shared disk |
| Memory | No delay |
| Slow | Exponential delay with a mean of 20 ms, and every 4 s or so a stall of all syncs for up to 500 ms |
| Slower | A mean of 60 ms, and stalls of up to 1 s |

Failed runs of whole packages, over all commits from `f05db95` to `ee3d1bc`:

| Package | Disk | Memory | Slow | Slower |
| --- | --- | --- | --- | --- |
| `internal/bench/attack` | 0 of 6 | 0 of 4 | 0 of 5 | |
| `internal/bench/demo` | 0 of 5 | 0 of 3 | 0 of 4 | 0 of 1 |
| `test/api` | 1 of 7 | 0 of 5 | 0 of 3 | 0 of 1 |
| `test/cli` | 0 of 2 | 0 of 4 | 1 of 7 | 0 of 1 |
| `test/clients` | 0 of 6 | 0 of 4 | 0 of 6 | 0 of 1 |
| `test/clients`, processes with the race detector | 0 of 29 | | 0 of 16 | |
| `test/conformance` | 0 of 8 | 0 of 3 | 0 of 5 | 0 of 2 |
| `test/control` | 0 of 6 | 0 of 6 | 0 of 5 | 1 of 1 |
| `test/reads` | 0 of 5 | 0 of 3 | 0 of 5 | 0 of 1 |
| `test/records` | 0 of 8 | 0 of 6 | 0 of 2 | 0 of 1 |
| `test/regression` | 0 of 6 | 0 of 4 | 0 of 3 | 0 of 1 |
| `test/storage` | 0 of 3 | 0 of 6 | 6 of 7 | 1 of 1 |
| `test/upgrade` | 0 of 6 | 0 of 5 | 1 of 5 | 1 of 1 |
| `test/writes` | 0 of 3 | 0 of 4 | 2 of 8 | |
| 66 unit packages | 0 of 728 | | 1 of 699 | |
| The same with the race detector | 5 of 727 | | 7 of 697 | |

On `ee3d1bc`, which has every fix below, 0 of 981 unit runs and 1 of 50 cluster runs failed; that one is the port conflict under "Open".
So few runs of each cluster package cannot exclude a failure in one run of 10.

Seven early runs of `test/conformance` skipped the shared cases. After the first 40 minutes the unit loops skipped 32 slow tests, most of
which run in virtual time. Each of the 29 fuzz targets ran for 40 s. The loops left out the simulator, `test/dnssec`, `test/transfer`,
`test/flood`, `test/overload`, `test/transactions` and `test/fault`.

## Faults in the product

| Test | Cause | Fix |
| --- | --- | --- |
| `TestBackupWhileShardsAreUnavailable` | Without the metadata group, `backup` used the catalog of one random server. The commit of an import is not published, so that copy can lack the zone. In 34 of 80 clusters, some survivor lacked it directly after the kill. The archive then had no zone. | The command asks every server, as `shard recover` does. The test first looks the zone up at one survivor, because otherwise none need know the commit. |
| `TestReadsEverySizeWithTwoMembersOut` | A read that found the congestion window full was shed after 100 ms, even with a command's timeout of 10 s. One shed read fails a call of hundreds of keys. | A read may queue for the time by which its timeout exceeds the default. |
| `TestUpdateAbortsStalledReplacement` | The goroutine that renews an import's lease outlived the import, and raced with the test's next use of the store. | The import waits for it. The race appeared twice in whole-package runs, and in 0 of 40 runs of the test alone. |

## Faults in the tests

| Test | Cause | Fix |
| --- | --- | --- |
| `TestDashboardShowsTheShareOfNames`, no status for 2 minutes | The gateway's HTTP port was 6665 or 6697, which Chromium refuses with `ERR_UNSAFE_PORT`. That held for 2 of the 139 base ports of a 10-server cluster. Forcing one reproduced the failure at the same step. | Test ports start at 28000, and a failed navigation fails the test at once. |
| The same, "0 is not positive" | The expected share came from one `status` command, which found no shard with exactly 2 members missing. Why is not traced. | The share comes from the placement, and both the page and the command must show it. |
| `TestCatchUpBytesFollowTheChanges`, in every slow run | The counter of rebuild bytes includes the scrub, which starts after 30 s. | The test sets a long scrub pause. Its limits are unchanged. |
| `TestFullDisksRefuseGrowthAndKeepServing` | The filler was sized beside tables that held garbage. A compaction then lowered the required reserve, and so the pressure. | A cluster of its own gets a filler that leaves less than the constant part of the reserve. |
| The same, after that change | The leader of an idle shard keeps its members' last reports, so the first growing update after space is freed gets SERVFAIL. | The test wakes the shard first, as it did when the disks filled. |
| `TestDataOfKilledReleaseOpensWhole` | A writer stopped at the first SERVFAIL of the old release, before the test had its 10 updates. | The writers go on until the kill. |
| Two tests of `test/upgrade`, found by reading | A cluster can be healthy before a gateway has reported its build. | They wait for `cluster upgrade --check`. |
| Four tests of `readclient`; two more with the same dependence did not fail | They needed a rate of lookups, or 18 MB within 1 s. Near the threshold a loop kept starting and stopping its ticks, which allocates. | The tests pin the schedule and have a long timeout. The allocation test covers both schedules. |
| `TestRelayedReadFromAnotherAddressGetsNoLargeValue` | The race detector sees no order in datagrams, and reported the fixture's array of addresses. | The array is atomic. |
| `TestSplitsChangeNoAnswer` | A driver outside virtual time left out sibling glue after a stall of 5 ms. | Both halves run in virtual time. |
| `FuzzRequest`, in 4 of 4 runs of over 2,000 inputs | After a stall, the worker dropped invalid requests beyond its flood budget. | The client is exempt. |
| `TestUpdatesSurviveTwoFailures` | The prototype drops a query that is 100 ms old, and repeats nothing. | The test lengthens its durations. Lengthening only the timeouts left 5 failures in 20; with the query age, 0 in 30. |

Other programs, such as Knot and Chromium, now run in sessions of their own. Linux divides the CPU among sessions first, and each server has one.

To find other tests that rely on sibling glue, I built a driver that never waits for it. Of the packages `query`, `listener`, `dnssec`,
`secondary`, `daemon`, `demo`, `conformance`, `clients` and `records`, only three tests of `query` failed, and their reads complete synchronously.

## Wrong guesses

- For the dashboard I first suspected a token that the gateway had not learned. The old log refuted it: the gateway had not even rejected the
  browser's first request, so that request never arrived.
- I expected a starved `status` command to report live servers as unreachable, and tried a timeout that counts only the ticks that the
  process receives. Beside 8 and then 60 busy loops, neither version reported one in 200 runs, so I dropped the change.
- I expected slow syncs to cause elections. With 8 writers for 30 s, no setting caused an election or a failed update, up to a mean of 100 ms
  or stalls of 1 s. The slowest update took 1.0 s.

## Open

- Under "Slower" on 2 busy cores, updates outlasted their timeout in `TestZoneCommandsDoNotDisturbOtherZones` and in
  `TestRollingUpgradeFailsNoLookup` of `test/upgrade`, in the one run of each. Both require that no update fails. I did not trace the delay
  further, and changed neither test.
- One cluster of `test/storage` found its port in use. Other runs on the machine had another `TMPDIR` at that time, and so other port
  locks. That is the likely cause, and CI has one `TMPDIR`.
- `TestStartOnUnmountedDataDirectoriesLosesNothing` takes 63 s or more, which matches the timeout of a learner. Its wait allows 120 s.
- The 55 acknowledgements of `TestRegroupUnderLoad` can be neither proved nor refuted to come from identical messages, since their IDs were
  not recorded. That mechanism [is reproduced](independent-check.md#two-acknowledgements-of-one-increment), and with distinct IDs the test
  passed all 18 runs here.

## Review of the tests that changed after a6faf98

A reviewer who wrote none of the changes read the difference of every modified or deleted test. The tests that are not listed changed only
in names or signatures, or became stricter.

These had become looser without need, and were restored:

| Test | What was lost | Now |
| --- | --- | --- |
| `TestSuccessorCompletesTheRound` | It accepted an empty serial in all 14 cases. | Only one case may have it, and not the one without a failure. |
| `TestSerialWaitsForSecondPass` | It ran only at format 2. | It runs at formats 2 and 3. |
| `TestTransferUndoesLaterChanges` | It ran only at format 2. | It runs at formats 2 and 3. |
| The simulator's limit on idle messages | It allowed pings for each shard, although servers ping each partner once. | It counts the pairs of partners. 2,900 seeds pass. |
| `TestExemptClientIsBudgetedDuringAnOverload` | No test set `Query.IsExempt`. | `TestExemptClientLosesOnlyItsUnknownNamesInAnOverload` fails without the exemption. |

These are looser, because the behaviour was meant to change:

| Test | Difference | Reason |
| --- | --- | --- |
| `TestRollingUpgradeFailsNoLookup`, `TestUpgradeDuringFaults`, `TestPartnersShareDatagrams` | No process of 6ad9bea runs beside this build. | The read path no longer holds back the messages of format 2. The upgrade steps did not say so, and now do. `test/upgrade` and `TestUpgradeFromFormat1DuringFaults` still open that release's data. |
| The tests of `admission` | Ordinary queries need 99%, where several tests required 100%. A flood may take the spare capacity, where it had twice the ordinary rate. | The quotas follow the queueing delay, so the queue must fill first. |
| `TestFloodedFrontEndAnswersExistingNames`, the flood scenarios of `test/fault` | A capacity of 700 or 1,000 lookups/s replaces a budget of 10 or 200. The first test paces its lookups. | The budget's options are gone. The assertions are the same. |
| `TestReadCountsWithoutStableIndex` | Below format 3, a wildcard zone takes one more read. | `TestReadCounts` itself allows fewer reads than before. |
| `TestSplitSubtreeTakesOneRead` | One lookup precedes the counts. | It fetches the catalog that lists the mirrored markers. |
| `TestSharedProofsAreCachedAndSurviveAnOutage` | It uses opt-out. | Without opt-out a cached proof could deny a new name. `TestCachedProofDeniesNoName` checks that. |
| `TestSerialChangesOnlyWithTheContent` | Two updates that cancel out were removed. | They now get a serial, which `TestSOAPrerequisiteFailsAfterUpdatesThatCancelOut` requires. |
| `TestRefusedUpdates` | A delegation at a split point is no longer refused. | `TestOcclusionChangesAtSplitPoints` checks the result. |
| `TestJournalsAndHistoryAreTrimmed` | A round takes 24 h instead of 10 s. | The history has a retention time. |
| The mutations of `TestPeersDetectRestoredMachine` and `TestRestoredSpareKeepsItsLaterID` | Each also removes the check of a running server. | That check hides the loss of the check at start. No test now fails if only the latter is removed. |
| `TestDashboardShowsTheShareOfNames` | Automatic moves are off. | An evacuation would end the state that the page must show. The assertions are the same. |

The four tests of `update/admission_test.go`, `update/key_queue_test.go` and the queue's deadline moved to `kv/transaction`, with the
invariant of `FuzzEvaluate`. `TestOverloadRefusesOnlyTheSuspectQueries` took the split point's case from `listener/screen_test.go`.

A second pass covered the changes up to 5a8c397, and found no further test of a6faf98 looser. The register checker now tries the deletions with
an unknown outcome in one order. That can only reject more histories.

A third pass covered a204acc to ec14efb, and 38d52ab. The tests that are not listed changed only in names or signatures, or became stricter.

| Test | Difference | Verdict |
| --- | --- | --- |
| `TestPauseFollowsTheSlowestServer` | It was deleted with `GetPause`, and no test required a scan to follow its slowest source. | Restored as `TestLatenessFollowsTheSlowestSourceOfTheLastPage`. |
| `TestOutgoingTransfers` | It waits until serial 2 can be transferred before it changes the SOA record. | Looser: it no longer requires a delta of its own for a serial that lookups have shown but that is not sealed. RFC 1995, section 6, permits the condensed delta. |
| `TestOutdatedGatewayFindsTheMovedMetadataGroup` | It was changed to only pause the former members, and to run alone. | That was narrower, so the original is restored. The variant, in which no first lookup may fail, is `TestOutdatedGatewaysFailNoFirstLookup`. |
| `TestCostQuotaDoesNotApplyWhileTheKernelFilterCausesTheQueue` | It was deleted. | Its mechanism was removed for lack of a measured gain. |
| The mutations of `TestBlockedTransactionDelaysNoSerial` and `TestTransactionThatHasWaitedKeepsItsOrder` | They were deleted. | The `Wait` event that they patched is gone. Both tests remain. |
| `TestProgramGivesTheVerdictsOfTheGate` | It clears the hot-key counter of its ordinary name. | As strict: the compared verdicts are the same. |
| The model of `admission` | Its queries pass the socket filter first. | The limits are the same. The model no longer covers a process that cannot attach the filter. |
| `TestStatusShowsAnOverloadOfAllServers` | The client has feedback, as the next section describes. | As strict: the loss must be at least 20%, and the status within 10 points of it. |
| Every test in a network namespace | The test process has a session of its own. | No limit, fault or assertion changed. The clients and the emulated network get more CPU time, as the servers already did. The effect on the failure rate was not measured again. |
| The simulator's `ErrIntactDiskRetired` | It exempts a restored server, and a start without a voter's ID after a crash before the marker. | Stricter, because the check is new. |

The same review found a loss of log entries that no test or simulator seed had shown. When `logEntries` replaced `raft.MemoryStorage`, `raftLog.reset`
stopped clearing `keyIndexes`. After a catch-up, a truncation could use a boundary of the discarded log, and delete a disk key that held acknowledged
entries. They stayed in RAM, so only a restart before the next truncation lost them. `TestTruncationAfterResetKeepsLaterEntriesOnDisk` fails without the fix.

## An overload that the client could not cause

`TestStatusShowsAnOverloadOfAllServers` timed out in 2 of 3 runs on 2 cores. The status was right: the client's one core sent 140,000 queries a second, with
a system call for each, and the servers' core answered all of them. The client now sends segments, and two queries for each answer. The loss is then
51% on any machine, and 8 of 8 runs took under 5 s. A client without that feedback was rejected, because near a loss of 100% a wrong status would pass too.

## Two heavy packages at once

CI failed four tests of signing on 4aeba2a, which had passed on the same machine. A sample of the processes every 5 s showed why. `test/fault` and `test/dnssec` each start about 315
processes, and the first alone has up to 334 runnable threads on 32 cores. The packages take their shares of the cores in a random order, and in CI these two overlapped.
A lookup over loopback then took a median of 23 ms.

That load exposed faults of the product, and with syncs of 80 ms all four tests fail on 4aeba2a without it. After the fixes, `make test-slow-disk` runs them that way in every CI run.
The fault suite now also takes as many shares as it uses cores. That lowers the highest load of a run, and changes no test's own load.

## Second campaign: slow syncs and shared cores

Precompiled packages ran in loops for 65 minutes with `-parallel 32`. Three to ten cluster packages and the unit packages shared 5 to 7 cores, at times
beside compilers. That is several times the load of CI. "Slow syncs" adds `STRIPEDNS_TEST_SYNC_DELAY=80ms`. The table counts failed runs of whole packages.
"After" has every fix below. "Before" has none, or only that of the elections. So few runs cannot exclude a rare failure.

| Package | Slow syncs, before | Slow syncs, after | Shared cores, before | Shared cores, after |
| --- | --- | --- | --- | --- |
| `internal/bench/attack` | 0 of 4 | 0 of 2 | 0 of 3 | 0 of 2 |
| `internal/bench/demo` | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 |
| `test/api` | 0 of 2 | 0 of 1 | 0 of 5 | |
| `test/cli` | 1 of 2 | 0 of 3 | 0 of 3 | 0 of 3 |
| `test/clients` | 0 of 2 | 0 of 3 | 0 of 4 | 0 of 2 |
| `test/conformance` | 1 of 2 | 0 of 4 | 0 of 3 | 0 of 3 |
| `test/control` | 0 of 4 | 0 of 1 | 0 of 3 | 0 of 3 |
| `test/flood` | 0 of 4 | | 0 of 3 | 0 of 2 |
| `test/overload` | 0 of 2 | 0 of 3 | 0 of 3 | 0 of 2 |
| `test/reads` | 1 of 4 | | 0 of 4 | 0 of 2 |
| `test/records` | 0 of 3 | 0 of 2 | 0 of 4 | 0 of 1 |
| `test/regression` | 0 of 3 | | 0 of 4 | 0 of 2 |
| `test/storage` | 1 of 1 | | 0 of 4 | 0 of 2 |
| `test/transfer` | 1 of 3 | 0 of 5 | 2 of 3 | 0 of 3 |
| `test/upgrade` | 1 of 1 | 0 of 9 | 0 of 3 | 0 of 3 |
| `test/writes` | 0 of 3 | 0 of 2 | 0 of 3 | 0 of 2 |
| `test/xdp` | 0 of 1 | 0 of 2 | 0 of 4 | 0 of 1 |
| Unit packages | | | 0 of 101 | 0 of 29 |
| Unit packages with the race detector | | | 1 of 101 | 1 of 47 |

With slow syncs, four further runs of `test/storage` reached the loop's own limit of 15 minutes in their last test, without a failure before it.
`TestCatchUpBytesFollowTheChanges` alone takes 9 minutes. That last test passed when it ran by itself.

| Test | Cause | Fix |
| --- | --- | --- |
| Six tests of `cli`, `conformance`, `storage` and `upgrade`, with slow syncs | A write timed out after servers had stopped. A loop of restarts showed that voters [deposed each new leader](elections.md). | The election timers follow the syncs. None of the six failed again. |
| `TestOutgoingTransfers`, with a stripe count of 0 | A starved `status` command got no reply within 700 ms, and reported every server as unreachable. | The timeout is 28 consecutive timers, so a stall uses up one. With 12 clusters on one core, 5 of 144 commands were wrong before, and 0 of 144 after. |
| `TestClusterFollowsDeviatingPrimaries` | The test's primary reset the connection. It does so if it reads no request within 2 s; that cause is inferred. | Its read timeout is a minute. |
| `TestStalledReceiverDoesNotBlockTheSender`, with the race detector | A stalled connection closes after 700 ms, probably before 16 messages had filled the queue. | One message fills it. The test now first waits until the receiver has stalled. |

The first campaign had tried the same change of `status` and dropped it, because busy loops did not reproduce the stall.

Two failures remain open, and both tests are unchanged:

- `TestEveryKindOfAnswerTakesOneRoundTrip` lost about 15% of its lookups in one run, while eight cluster packages shared 5 cores. It requires 99% on the real clock.
  Where the packets waited is not traced.
- `TestPatchLimits` takes 4 s with the race detector on idle cores. In one run it took 29 s, and its largest update exceeded the API's timeout of 5 s.

## Review of the changed tests

A reader who had written none of them compared each test that changed with narrow zones, renewals, joint updates, chunks and the grid with its earlier form.
No test was deleted, and none had to be restored.

| Change | Judgment |
| --- | --- |
| `TestQueuedTransactionsOnTheApexDoNotDelayTheSerial` adds a prerequisite. | As strict. Without it the updates would share transactions, and no queue would form. |
| The subtests of `TestQueuedUpdatesShareTransactions` have new names. | Stricter. They keep their RCODEs and contents, and also count transactions. |
| `TestPermitHolderDoesNotWaitForAnUpdateWithoutPermit` reads before its second attempt. | As strict. The product does the same, and no assertion changed. |
| The concurrent seeds accept NXDOMAIN. | Stricter. Only an update with an unsatisfiable prerequisite may get it, and that one must not succeed. |
| `TestSaturatedLinksDelayLookupsAndFailNone` has no limit on the size of a datagram. | As strict, because the model had none. It does not show that real datagrams pass those links. |
| `TestCombinersDependOnTheGroupAndNotOnTheShard` compares servers in place of pointers. | As strict. The pointer belonged to a cache that has moved. |
| The simulator draws a grid and a memory limit of the sequencer. | It covers more. Its early pause runs synchronously, so only the tests with goroutines overlap one with the reads. |
| The kernel filter's fixture has a narrow and a wide zone. | Stricter |
| `TestStalledReceiverDoesNotBlockTheSender` fills the queue with one message. | As strict. It now waits until the receiver has stalled. |
| The deviating primary has a read timeout of a minute. | As strict. It is the timeout of a mock. |
| The fault suite takes every share of the cores. | No limit, workload or seed changed. It no longer competes with other harness packages, a load that no test specified. |
| `make check` includes `test-slow-disk`. | Stricter |
| The simulator allows a stale disk after a crash before its first marker (seed 20559). | Looser, and needed. It applies only if the marker has another incarnation and the disk has no voter's ID, and only to the count at the start. |

`TestPatchLimits` once exceeded the API's 5 s under the race detector. Virtual time did not work, because the fixture uses sockets. Decoding an edit without a condition
only once took the test from 4.9 s to between 3.2 and 4.0 s.

`TestSaturatedLinksDelayLookupsAndFailNone` failed with a p99 of 310 ms once the fleet model limited the size of a datagram, because full datagrams then needed all of
its links. It keeps the unlimited datagrams that it had before, and its limits.

## Review of the tests that changed after 16420adb

A reader who had written none of them compared each modified or deleted test, simulator check and benchmark with its earlier form. Those that are not
listed changed only in names or signatures, or became stricter. That includes the mutation scenarios and the tests of elections and leases.

| Test | Difference | Verdict |
| --- | --- | --- |
| `TestFillsYieldToQueuesAndStillEnd` | Its tables grew from 10,000 to 40,000 keys. With 10,000 the rate is now 10.15 MB/s, and the limit is 10. | Replaced. Six seeds give 6.4 to 11.5 MB/s at 16420adb and 6.8 to 12.1 now, so the test had passed by its seed. It has 10,000 keys and its limits again, for the mean of those seeds: 9.2 before, 9.4 now. |
| `TestSequencerNeedsLessMemoryThanItsBacklog` | It turned the delegation off, so the default path had no limit on its heap. | Restored. Both paths have the limit of 16 MiB, and need 11 and 7 MiB for a backlog of 45 MiB. |
| `TestRenewalOutlastsWritesThatTimeOut` | No write of a renewal by name timed out. | Restored as a third case. |
| `TestPassContinuesAfterAFailedRenewal` | It accepted any error, and the batches of a shard all started before one could fail. | Restored: it requires the injected error, and has 4,000 names. Up to 128 values may stay due instead of exactly 64 names, because that is the new batch, but only those of the refused write. |
| `TestRenewalIsPacedUntilItIsLate` | It runs a whole pass, and has two more cases. | Stricter. The limit for each name is the same. |
| `TestConcurrentRenewalsGetSeparateRangesOfNames` | It was deleted with `divideNames`. | Needed. A pass is now divided by shard. |
| The changelog's models | Each call has its own random generator, and up to 1 ms of jitter. | As strict. The limits and distributions are the same, but a seed gives other durations. |
| The simulator's `recordIntent` | From the first probe on, a lookup that meets an abandoned lock starts its cleanup. | Looser for the probes, and right: every front end does that. The checks are the same, and the operations before the first probe still meet the locks. |
| The simulator's values above 16 KiB | They are random. | As strict. The compression of entries would otherwise shrink that workload. |
| `benchmarks/serials.sh` | The attack starts 10 s after the delay instead of 4 s. The measurement still starts 12 s after the attack. | Slightly easier, because the elections that the delay causes are 6 s older. It now also reports the period with the onset. |
| The synthetic series of the alerts | The latency warning needs 200 ms at a site instead of 19.2 ms, and the alert on failures reads the ordinary queries. | The rules were meant to change. The same number of alerts fire. |

The new tests were read for dependence on the clock, on unseeded randomness and on the order of goroutines. `waitForNSID` would have panicked on a response without
the option. The tests of `querystats` and of the kernel filter's sample use the unseeded generators of the product, with wide tolerances. They passed 200 and 100 runs.

## Review of the changes after 7c2b969d

A reader who had written none of them compared each changed test with its earlier form. The simulator's checks, those of the digests included, changed only in names.

| Test | Difference | Verdict |
| --- | --- | --- |
| `TestLeaderOnANoisyMachineStays` | Four short stalls precede its ten, and the ticks are staggered. | Easier. The first form is back as `TestLeaderWithoutEarlierStallsStays`. It passes with its seed, and with 17 of 24 seeds of the scheduler; the new form passes with all 24. |
| The tests of attacks in `celllease` | They had shrunk from nine cells to six of half the size, and from seven phases to three. | Restored. They pass, take 23 s, and are left out under the race detector, because each fleet has one goroutine. |
| The tests of narrow zones | Release 2f04df9 creates their clusters, which are then upgraded. | As strict. The faults and limits are the same. |
| The scheduler's pool | 54 cluster tests share six cores. | It hides no failure, because no job is skipped or repeated. Those tests have less spare CPU time. |

The new tests of ten packages passed 40 runs. Those of `changelog`, `zoneio`, `reconcile` and `transport` also passed 12 with the race detector.

| Mechanism | Experiment | Result |
| --- | --- | --- |
| Partial readings, and releases by the sequencer | 400 random runs of `busyZoneRun`, with 3 to 32 KiB for events, stalls and stopped front ends. 120 concurrent seeds with 2 to 32 KiB. | Every update was whole and in order, through 2,528 partial readings. The seeds passed, with 18 partial readings and 148 calls to release. Five of the first 120 runs needed over 10 s after their last update, so all got 60 s. |
| Records of the apex in a silent transfer | A build whose pins take 9 s, with Knot DNS, BIND, NSD and dig. | All four took a signed zone, and the three servers had the same records as the cluster. RFC 5936 allows any order. |
| The same, at its limits | An unsigned zone, and zones that have had no update. | Knot gave up. Each NS or DNSKEY record, or signature of one, bridges 3 s, and the unsigned zone has only one. Before its first seal a zone has no early SOA record, so nothing bridges (N246). |
| Renames and moves | The exported fields, tags and string literals of both commits were compared. | Each renamed field that is encoded by name has its old name as a tag. Only `narrow_zones` and `--narrow-zones` are gone. |

The other mechanisms were only read. The delayed invalidations have one weakness. A leader that first hears a cell while that is slow takes up to 1 s for its distance, and delays the other cells as long.
By the code, it then reports that cell as late only after about 3 s instead of 2 s.
