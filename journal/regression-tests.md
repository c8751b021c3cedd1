# Do the regression tests fail on the earlier releases?

## The problem

Every fault of 6ad9bea was fixed with a test, but few of those tests had been run against that build. Many could not be: they are unit
tests of packages that it lacks. A test that has never failed may not detect its fault.

## Method

Tests of real processes were run with `STRIPEDNS_BINARY` set to the release, once each unless stated, and each failure was read. A failure
counts only if it shows the fault. These did not:

- `TestMonitoringTokenReadsNoZone` stops at an unknown flag.
- `TestRestoredMachineFormsNoQuorumWithLaggingMembers` and `TestLostNamesGetServfailUntilTheZoneIsRestored` wait for a status text that the
  release never prints.
- `TestEveryInterfaceStoresTheSameRecords` stops at an out-of-zone record, before it compares any data.
- `TestCertificateRotation` and `TestKeyLifeCycle` pass, because they have no expired certificate and no failed revocation.
- `TestZoneCommandsDoNotDisturbOtherZones` passed 10 of 10 runs on 3 cores. It shows C1 only when the timing is unfavorable.

`test/regression` fills the gaps. It uses only the release's commands, and checks behavior before messages. All of its tests fail on the
release and pass on the present build. Below, a test without a package is in it. "Mutation" means that the simulator scenario passes,
and fails once its rule is removed.

## Wrong answers

| Fault | Test | On 6ad9bea |
| --- | --- | --- |
| A2, CNAME chain | `TestRepointedCNAMEAlwaysResolves`; mutation `TestCNAMEChainIsOneState` | The old CNAME with NXDOMAIN |
| A4, serial after a restore | transfer `TestRestoreDoesNotLowerSerial` | Serial 2 after 4 |
| A4, SOA prerequisite | transfer `TestOnlyOneWriterWithTheSameSOAPrerequisiteSucceeds` | Fails at the comparison of the two RCODEs |
| A7, recovered shard | `TestLostNameGetsNoNXDOMAIN` | NXDOMAIN |
| A12, signed zone | dnssec `TestPresignedZones` | Responses lack the signatures and proofs that Knot's have |
| A16, export | Mutation `TestExportKeepsRealTimeOrder` | Not run; the mutation exports a later update without an earlier one |
| A16, nested apex | query `TestVersionAtNestedApexNeverDecreases` (unit); `dig +ednsopt` by hand | Version 10.6, then 7.6. Now the DS answer has none. |

## Lost updates

| Fault | Test | On 6ad9bea |
| --- | --- | --- |
| A1, restored machine | `TestRestoredMachineServesNoOldAddress`; mutations `TestRebootedMachineWaitsForAllMembers`, `TestRuntimeMarkerDetectsRestoreWithoutReboot` | The old address is served |
| A3, resent update | writes `TestCopyOfAnUpdateIsNotAppliedByAnyFrontEnd`; mutations `TestReceipts*` | YXDOMAIN for the copy |
| A5, update during a replacement | `TestReplacementDiscardsNoConcurrentUpdate` | NOERROR, and the record is gone |
| A5, outdated export | transfer `TestReplacementByOutdatedExportIsRefused` | Exit code 0 |
| A6, truncated input | `TestTruncatedReplacementIsRefused` | The names are gone |
| A13, overwritten backup | cli `TestBackupAndRestore` | Exit code 0 |
| A15, status 429 | `TestZoneReadWaitsForSlowRequests` | 429 |

## Other data stored, or invalid data accepted

| Fault | Test | On 6ad9bea |
| --- | --- | --- |
| A13, the 5 master file cases | `TestImportStoresTheGivenData` | All 5 export other data |
| A13, the 6 API and command cases | `TestAmbiguousInputIsRefused` | All 6 succeed |
| A13, reset TTL | records `TestRecordCommandsStoreWhatWasGiven` | TTL 3600 instead of 77 |
| A14, the 11 cases | `TestRecordsThatStopABINDSecondaryAreRefused` | All 11 are valid |

## Credentials and secrets

| Fault | Test | On 6ad9bea |
| --- | --- | --- |
| A8, revoked token | `TestRevokedTokenCreatesNoZone`; for deletion, catalog `TestRevokedAuthorCannotDeleteAZone` (unit) | The zone appears after the revocation |
| A9, repeated revocation | cli `TestCredentialCommandsWithoutADataQuorum`, with its two revocations run alone | "not found" the second time |
| A10, discarded secret | The same test | Exit code 1, although the change is recorded |
| A11, apex | cli `TestDelegationKeyCannotChangeTheApex` | The update of the apex succeeds |
| A11, monitoring | cli `TestMonitoringTokenReadsNoZone`; `curl` by hand | The documented token exports a zone. Now 403. |
| A17, nonces | transport `TestResumedSnapshotDoesNotReuseANonce`, ported to the release's source | The same nonce for two payloads |

## Outages

| Fault | Test | On 6ad9bea |
| --- | --- | --- |
| B1, burst | writes `TestBurstOfUpdatesToALargeSubtreeIsBounded`; mutation `TestLargeWritesWaitAndSmallOnesPass` | Other names get SERVFAIL, before the test reads the memory |
| B2, full disks | writes `TestImportThatExceedsTheDisksIsRefusedAndReclaimed` | All 5 servers exit |
| B3, unmounted directory | storage `TestStartOnUnmountedDataDirectoriesLosesNothing`; mutation `TestUnmountedDataDirectoryStaysCurrent` | No shard has a leader after 2 min |
| B4, expired certificate | `TestExpiredCertificateIsRenewed` | `cert rotate` rejects the file |
| B5, unreachable leader | Mutation `TestWriteIsRelayedToAnUnreachableLeader` | Not run; the mutation acknowledges no write |
| B6, stalled learner | Mutation `TestStalledLearnerMakesRoom` | Not run; the mutation never completes the rebuild |
| B7, `$GENERATE` | `TestAbandonedGenerateDoesNotBlockZoneCreation` | Still 429 after 2 min |
| B8, absent address | `TestGatewayStartsWithAnAbsentAddress` | The process exits |
| B9, no zone | `TestGatewayWithoutAZoneIsNotReady` | 200 |
| B9, bad checksums | listener `TestRejectedDatagramsAreNotOverload` (unit); 30 raw datagrams by hand | 503, "100% of queries are shed". Now 200. |
| B10, alert | `TestGroupWithoutAQuorumIsAtRisk` | The gauge stays 0 |
| C1, contention | transactions `TestContendedUpdatesSucceed/two_shared_names` | Updates get SERVFAIL |
| C1, changes of other zones | `TestZoneCreationRejectsNoWriteOfAnotherZone` | 5 of 5 writes are rejected once, in each of 3 runs |

The second half of B8, responses from an IPv6 local route, has no test, because it needs a network namespace. By hand, `dig`
times out on the release and is answered by the present build.

## The faults of release a6faf98

Tests of processes ran once with `STRIPEDNS_BINARY` set to that release. Unit tests, marked with an asterisk, were copied into its source.

| Fault | Test | On a6faf98 |
| --- | --- | --- |
| SOA prerequisite | `TestSOAPrerequisiteFailsAfterALaterUpdate`\*, `TestSOAPrerequisiteFailsAfterUpdatesThatCancelOut`\* | The update succeeds |
| NXDOMAIN after a deletion | `TestNameErrorHasNoRecordOfTheDeletedName`\* | The response has the name's record |
| Unrestorable backup | `TestDNSSECLookalikesRestore`; `TestWhateverIsAcceptedRestores` | `restore` fails; `zone sign` fails |
| Incomplete signed backup | `TestIncompleteBackupOfSignedZoneRestores` | `restore` fails if the apex is in the backup |
| Reverted settings | `TestRestoreKeepsLaterSettings` | Unsigned AXFR is open again |
| Keys in no backup | `TestRestoreUsesTheNewestKeys` | `status` says "healthy" |
| Takeover | `TestTakeoverKeepsTheChainOfTrustOrRefuses` | 16 cases fail, 5 of them first at a message |
| ZONEMD | `TestZoneDigestIsCorrectOrAbsent`, `TestSecondaryZoneKeepsItsDigestUntilItChanges` | `ldns-verify-zone` rejects the transfer |
| Early ZSK; compromised keys | `TestRolloverTiming` | The wait is 1 h; the pending ZSK is published |
| Pruned history | `TestHistoryKeepsAMassDeletion`\* | The serial is gone |
| Skipped shard | `TestAssessDescribesALostQuorum`\* | The shard counts as intact |
| Ignored API settings | `TestSettingIsAppliedOrRefused`\* | 204 |
| Memory snapshot | `TestPeersDetectAResumedMemorySnapshot`\* | The server keeps its Raft ID |
| Gateway's certificate | `TestGatewayCertificateCannotAdminister` | `token create` succeeds |
| Scoped credentials | `TestScopedCredentialsCannotTakeOverTheZone` | The key changes the zone's name server, before the test reaches the token |
| Transactions on full disks | `TestFullDisksRefuseGrowthAndKeepServing` | NOERROR |
| One server low on disk | `TestOneServerLowOnDiskDoesNotStopSerials` | No serial in 2 min |
| Partly connected server | `TestSerialsContinueBesidePartlyConnectedServers` | No serial in 2 min |
| Partly connected controller | `TestDrainContinuesBesideAPartlyConnectedController` | No shard moves in 3 min, in 1 of 2 runs |
| Starved serial | `TestUpdatesOfTheApexDoNotStarveTheSerial`\* | The serial stays 1 |
| Deviating primaries | `TestClusterFollowsDeviatingPrimaries` | All 11 cases fail |
| Delegation at a split point | `TestSplitPointsOfASignedZoneCanBeDelegated` | REFUSED |
| EXPIRE option | `TestResponsesHaveTheExpireOption` | No option |

Two tests passed on the release at first, and were changed. The incomplete backup lost the apex in half of its runs, and then did not look
signed; it now has both cases. A controller that only lacks datagrams still drains a server, so the test now cuts it off from a group.

These show nothing on the release:

- `TestGatewaysWithCutOffRelays` stops at an unknown metric, and `TestGatewayAvoidsCutOffRelaysAndCombiners` does not compile there.
  [Cut-off relays](cut-off-relays.md) has the latencies before and after the fix.
- `TestGatewaysLackUnrestrictedKeys` stops at an unknown flag.
- `TestShardRecoveryGivesNoWrongAnswer` passes unless an idle leader has noticed nothing.
- `TestIdleLeaderLearnsOfDiskSpace` needs a new method. It fails once that method is empty.

## Wrong guesses

- Twenty concurrent reads of a small zone do not reproduce A15: the release waits 5 s for a slot before it answers 429. Four requests with
  stalled bodies hold the slots for longer.
- Revoking a token while the request's body arrives does not reproduce A8: the release authorizes after the body. The gap is between that
  and the commit, so the test pauses the gateway while it stores 65,535 records.

## Long TXT strings through the API

PowerDNS 4.7 stores the text that it was given, and a cluster stores the wire format. The same three requests were sent to both:

| Written | PowerDNS returns | A cluster returns |
| --- | --- | --- |
| One string of 300 bytes | The same | Strings of 255 and 45 bytes |
| Strings of 255 and 45 bytes | The same | The same |
| Strings of 200 and 100 bytes | The same | The same |

The first two have one wire format, so no rule for formatting returns both. Joining after 255 bytes would fix the first row and break the
second. The release refused the first form, so its users have written one of the others, and the rule was left as it is. The cure is one
stored flag per RRset, carried through the mutation and the stripe format. It was not built.

## Two acknowledgements of one increment

`TestRegroupUnderLoad` failed once with 55 acknowledged increments of a counter whose value was 54. Two workers share each counter and one
key. If they choose the same prerequisite and the same random message ID in one second, they sign the same bytes, and the receipt answers
the second as a retransmission. With every ID forced to 0, about 80 of 401 increments showed exactly that symptom, so random IDs give it in
about one run of 800. The workers now number their messages, and the checks are unchanged. About 17,000 increments during regrouping then
passed. The IDs of the failed run were not recorded, so the cause is inferred.
