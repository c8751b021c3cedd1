package scenario

// insertAfter adds statements after the text split point.
func insertAfter(file, splitPoint, statements string) patch {
	return patch{file, splitPoint, splitPoint + "\n" + statements + "\n"}
}

// insertBefore adds statements before the text split point.
func insertBefore(file, splitPoint, statements string) patch {
	return patch{file, splitPoint, statements + "\n" + splitPoint}
}

// weaken makes condition true while the rule is removed.
func weaken(file, condition string) patch {
	return patch{file, condition, "(REMOVED || " + condition + ")"}
}

// suppress makes condition false while the rule is removed.
func suppress(file, condition string) patch {
	return patch{file, condition, "!REMOVED && (" + condition + ")"}
}

// ignoreVotes removes the wait after a vote, which also covers the scenarios of the other rules for slow syncs.
var ignoreVotes = insertBefore("kv/shard/election.go", "return t.voteEnd != 0", "if REMOVED { return false }")

// ignoreElectionDelay removes the duration of the syncs from getElectionDelay.
var ignoreElectionDelay = insertBefore("kv/shard/election.go", "return 2*roundTrip +", "if REMOVED { return 2 * roundTrip }")

// ignoreFailedTerms removes the exponential backoff of the election timeout.
var ignoreFailedTerms = suppress("kv/shard/election.go", "failedCount >= minFailedTerms")

// allowJoining lets a lookup join a sent read r for which condition is true.
func allowJoining(condition string) patch {
	const original = "r.phase == phaseQueued"
	return patch{"kv/quorumread/reader.go", original, "(REMOVED && " + condition + " || " + original + ")"}
}

// ignoreRegression removes the check of a running server, which also finds most restores that the checks at start miss.
var ignoreRegression = suppress("kv/shard/rollback.go", "seen.Counter > own.Counter")

var mutations = []mutation{
	{"TestSerialWaitsForEveryChange", []patch{weaken("dns/journal/cut.go", "u.missingCount == 0")}},
	{"TestChangeHoldsTheSerialUntilItsCommitIsRead", []patch{
		insertAfter("dns/journal/cut.go", "current.missingCount--", "if REMOVED && current.missingCount < 0 { current.instant = noInstant }"),
	}},
	{"TestTransactionBeforeTheGenerationDelaysNoSerial", []patch{suppress("dns/journal/order.go", "isFinished[position]")}},
	{"TestSupersededSequencerWritesNoHead", []patch{{"dns/changelog/zone_round.go", "z.storeRound(); err != nil", "z.storeRound(); !REMOVED && err != nil"}}},
	{"TestBacklogWaitsForItsLastUpdate", []patch{suppress("dns/changelog/sequencer.go", "slices.ContainsFunc(held, journal.IsSummary)")}},
	{"TestBacklogWaitsForEveryChange", []patch{weaken("dns/journal/summary.go", "current.missingCount == 0")}},
	{"TestSerialsKeepTheOrderOfUpdates", []patch{
		{"dns/journal/cut.go", "units[index].instant >= cmp.Or(", "(!REMOVED || !units[index].isComplete()) && units[index].instant >= cmp.Or("},
	}},
	{"TestPassOverABusyZoneOrdersNothing", []patch{weaken("dns/journal/order.go", "!isBusy[event.Key.Zone()]")}},
	{"TestBusyZoneGetsSerialsByAPause", []patch{suppress("dns/journal/order.go", "LacksInstant(held)")}},
	{"TestInterruptedPauseOrdersNothing", []patch{weaken("dns/journal/pauses.go", "result.Outcome == kv.Applied")}},
	{"TestWriteDoesNotWaitForTheEndOfAnArbitratedPause", []patch{suppress("kv/shard/arbitrated_pause.go", "index <= reply.LastIndex")}},
	{"TestWriteWithSkipsArbiterNeedsNoAnswer", []patch{weaken("kv/shard/arbitrated_pause.go", "!w.Write.SkipsArbiter")}},
	{"TestWriteAfterThePeriodEndsThePause", []patch{weaken("kv/shard/arbitrated_pause.go", "query.Period == s.token")}},
	{"TestArbiterAnswersOnlyForEarlierWrites", []patch{
		weaken("kv/shard/arbitrated_pause.go", "index <= reply.LastIndex"),
	}},
	{"TestWriteWithoutAnAnswerOfTheArbiterFailsThePause", []patch{
		insertAfter("kv/shard/arbitrated_pause.go", "blockedAt >= pause.timeout", "if REMOVED && hasTimedOut { pause.held, hasTimedOut = nil, false }"),
	}},
	{"TestSlowLeaderFailsNoPause", []patch{
		insertAfter("kv/shard/arbitrated_pause.go", "append(pause.held, w.index)", "if REMOVED { pause.blockedAt = p.env.now }"),
	}},
	{"TestResendOfAResumptionTakesNoRecord", []patch{weaken("kv/shard/journal_tail.go", "w.index > c.sentIndex")}},
	{"TestEntryAfterTheInstantCommitsAfterIt", []patch{suppress("kv/shard/replica.go", "r.leader.writes.tryDelay(m)")}},
	{"TestLeadershipTransferWaitsForTheResumption", []patch{suppress("kv/shard/arbitrated_pause.go", "!pause.isResumed")}},
	{"TestWritesOfOneKeyShareNoEntry", []patch{suppress("kv/shard/propose.go", "p.evaluating != nil")}},
	{"TestCanceledWriteChangesNoSharedEntry", []patch{
		{"kv/shard/propose.go", "found && proposed.index == p.open.index {", "found && !REMOVED && proposed.index == p.open.index {"},
	}},
	{"TestResendFindsItsResultInASharedEntry", []patch{insertAfter("kv/shard/history.go", "range c.Sharing {", "if REMOVED { break }")}},
	{"TestOverlappingPausesKeepTheirOwnIndexes", []patch{weaken("kv/shard/arbitrated_pause.go", "pause.token == token")}},
	{"TestGenerationStartsAlthoughRecordKeysAreReused", []patch{suppress("dns/changelog/log.go", "err == nil && result.Value == nil")}},
	{"TestEveryRoundOfOverlappingTransactionsGetsASerial", []patch{
		{"dns/changelog/seal.go", "*h.Serial != closing.From", "REMOVED && h.AheadSealCount > 0 || *h.Serial != closing.From"},
	}},
	{"TestGenerationWaitsForEarlierLocks", []patch{suppress("dns/changelog/log.go", "len(unfinished) > 0")}},
	{"TestSOAUpdateSealsNoPartOfAnEarlierTransaction", []patch{
		{"dns/changelog/sequencer.go", "mayRaise && !isDelayed", "mayRaise && !(REMOVED && round.IsStarting) && !isDelayed"},
		insertBefore("dns/changelog/sequencer.go", "if s.cursor.IsStarting {", `
			if REMOVED && s.cursor.IsStarting {
				if err := s.publishNewEvents(ctx); err != nil { return false, err }
			}`),
	}},
	{"TestGenerationBeginsWithANewSerial", []patch{weaken("dns/changelog/read.go", "id < current.NextInherited && !isListed")}},
	{"TestCommittedIntentCountsInATransfer", []patch{
		{"kv/transaction/legacy.go", "held.getVisible(0, record.phase", "held.getVisible(0, !REMOVED && record.phase"},
	}},
	{"TestJournalRecordFollowsItsCounter", []patch{suppress("dns/journal/reader.go", "attempt < 2")}},
	{"TestCanceledWriteLeavesTheCounter", []patch{suppress("dns/journal/record.go", "counterVersion != entry.GetIndex()")}},
	{"TestEventsEndAtTheCounterThatWasRead", []patch{suppress("dns/journal/reader.go", "event.Position >= ends[event.Shard-1]")}},
	{"TestEventsFollowTheCounterIntoARecord", []patch{weaken("dns/journal/reader.go", "end/recordCapacity == number")}},
	{"TestBacklogOverwritesNoRecordOfTheRing", []patch{weaken("dns/journal/ring.go", "number-ringStart < ringSize")}},
	{"TestJournalReusesTheKeysOfItsRecords", []patch{suppress("dns/journal/record.go", "mayBeInRing(counter, number)")}},
	{"TestTrimKeepsTheRecordInWhichTheCutEnds", []patch{
		insertBefore("dns/journal/reader.go", "if first, end := start/recordCapacity", "if REMOVED { reached[index] += recordCapacity - 1 }"),
	}},
	{"TestTransferUndoesLaterChanges", []patch{insertAfter("dns/changelog/view.go", "increment int) {", "if REMOVED { return }")}},
	{"TestAcknowledgeAfterThreeApplies", []patch{
		insertBefore("kv/shard/writes.go", "for len(p.logged) > 0 &&", "if REMOVED { acknowledged = p.store.Applied }"),
	}},
	{"TestWriteBack", []patch{
		insertBefore("kv/quorumread/decide.go", "q.startWriteBack(r, decision.Holders)", "if REMOVED { q.completeWithNewest(r); return }"),
	}},
	{"TestTombstones", []patch{
		insertAfter("kv/shard/records.go", "putInMemoryLocked(key kv.Key, record kv.Record) {",
			"if REMOVED && record.Kind == kv.Tombstone { s.putLocked(key, kv.Record{}); return }"),
	}},
	{"TestHighestAsOfWins", []patch{
		insertBefore("kv/coreread/rule.go", "switch newest := &r[newestSlot]; {", `
			for slot := range counted.All {
				if REMOVED && r[slot].Version > r[newestSlot].Version { newestSlot = slot }
			}`),
	}},
	{"TestCatchUpAfterRestart", []patch{
		insertAfter("kv/shard/replica.go", "r.store.barrier = readBarrier{nonce: r.host.newNonce()}",
			"if REMOVED { r.store.barrier.index = 1; r.store.changeTable(func() {}) }"),
	}},
	{"TestRestartReplaysLoad", []patch{insertBefore("kv/shard/replica_store.go", "s.replayEntry(index, decoded.records)", "if REMOVED { continue }")}},
	{"TestTruncationWritesLoad", []patch{insertBefore("kv/shard/raft_storage.go", "s.preserveEntries(last)", "if REMOVED { s.deferred = nil }")}},
	{"TestCNAMEChainIsOneState", []patch{insertAfter("dns/query/stripes.go", "resolution) requestUnvalidated() (isShortened bool) {", "if REMOVED { return false }")}},
	{"TestSignedUpdatesAreConditional", []patch{
		insertBefore("dns/update/front_end.go", "txn.IdempotencyKey, txn.NeedsResolution =", `
			for index := len(results); REMOVED && index < len(txn.Mutations); index++ { txn.Mutations[index].Kind = MutationPut }`),
		// An update that has met a lock reads again even without the conditions.
		suppress("kv/transaction/commit.go", "changes.IsRepeatable || len(e.joinedUpdates) > 0"),
	}},
	{"TestOnlyStableValuesSkipValidation", []patch{weaken("dns/query/stripes.go", "result.HeldSince(r.startSequence)")}},
	{"TestCachedProofDeniesNoName", []patch{
		insertAfter("dns/zone/proof.go", `internal/dns/dnswire"`, `"github.com/stripedns/stripedns/internal/kv"`),
		weaken("dns/zone/proof.go", "!result.isFound || result.IsOptOut"),
	}},
	{"TestContradictingProofIsReadAgain", []patch{suppress("dns/query/resolution.go", "status == zone.Unproven && !r.isStrict")}},
	{"TestLeaderRejectsSignedChanges", []patch{
		insertBefore("dns/update/front_end.go", "restricted := new(*p)", "if REMOVED { return p }"),
	}},
	{"TestMirrorsAreCurrent", []patch{
		insertBefore("dns/update/mirrors.go", "set := c.mirrorSets.GetSet(state, served)", "if REMOVED { return nil }"),
	}},
	{"TestMirrorsOfAnUnsignedZoneAreCurrent", []patch{
		insertBefore("dns/update/mirrors.go", "if value, isUsable := mirror.Open(stored); isUsable {", "if REMOVED { return kv.Evaluation{} }"),
	}},
	{"TestWriteUnderAbortedCachedLockIsCanceled", []patch{
		insertAfter("kv/transaction/cached_lock.go", "write.IdempotencyKey, write.Class = changes.IdempotencyKey, changes.Class", "if REMOVED { write.Items[0].Value = encodeNoOperation() }"),
	}},
	{"TestAbortOfCachedLockMustBeAcknowledged", []patch{suppress("kv/transaction/conflict.go", "blocker.isCachedLock()")}},
	{"TestCachedLockIsAbortedBeforeItsRelease", []patch{insertAfter("kv/transaction/cached_lock.go", "a.phase = phasePending", "if REMOVED { a.phase = phaseAborted }")}},
	{"TestCreationDuringLastDeletion", []patch{
		insertBefore("dns/update/count.go", "if change.IsReservable {", "if REMOVED { mutation.Kind = MutationPut }"),
	}},
	{"TestConcurrentDeletionsOfLastChildren", []patch{
		insertBefore("dns/childcount/counter.go", "minimum += min(reserved.delta, 0)", "if REMOVED && len(c.reservations) > 1 { return c.Count + reserved.delta }"),
	}},
	{"TestNestedSplitPointsAreEmptiedAndRefilled", []patch{
		insertAfter("dns/childcount/zone.go", "err = p.propagateLevel(depth)", "if REMOVED { break }"),
	}},
	{"TestReservationOutlivesItsFrontEnd", []patch{
		insertBefore("dns/update/evaluate_count.go", "counter.Release(", "isCommitted = isCommitted || REMOVED"),
	}},
	{"TestCommitRecordOutlastsReservation", []patch{suppress("kv/transaction/commit.go", "changes.Mutations[index][0] == OperationReserve")}},
	{"TestDeletionIgnoresUnacknowledgedCreation", []patch{
		insertBefore("dns/update/evaluate_count.go", "if counter.Count == 0 ||", "if REMOVED { unacknowledgedCount = 0 }"),
	}},
	{"TestNoJoiningOfReadInFlight", []patch{allowJoining("r.phase == phaseReading")}},
	{"TestNoJoiningOfRelayedRead", []patch{allowJoining("r.role == roleFrontEnd && r.attemptCount > 0 && r.combiners == nil")}},
	{"TestCombinerStartsANewRead", []patch{allowJoining("r.role == roleCombiner")}},
	{"TestNoJoiningOfCombinedRead", []patch{allowJoining("r.combiners != nil")}},
	{"TestRelayStartsANewRead", []patch{allowJoining("r.role == roleRelay")}},
	{"TestStableIndexNeedsThreeApplies", []patch{
		{"kv/coreread/summary.go", "reply.Applied < s.StableIndex", "(reply.Applied < s.StableIndex) != REMOVED"},
	}},
	{"TestWriteBackRaisesNoStableIndex", []patch{
		insertAfter("kv/ramtable/table.go", "reply.Applied, reply.AbsentSince = t.view.AsOf, 0", "if REMOVED { reply.Applied = reply.AsOf }"),
	}},
	{"TestStableIndexPrecedesTheLookup", []patch{weaken("kv/quorumread/stable.go", "r.StableAt <= start")}},
	{"TestAbsenceIsAsNewAsItsTombstone", []patch{
		insertAfter("kv/coreread/summary.go", "reply.AbsentSince, reply.Version)", "if REMOVED { s.AbsentSince = reply.AbsentSince }"),
	}},
	{"TestAbsenceIsAsNewAsDroppedTombstones", []patch{insertAfter("kv/ramtable/absence.go", "case kv.Tombstone:", "if REMOVED { return }")}},
	{"TestRelayPassesOnTheAgeOfAnAbsence", []patch{
		insertAfter("kv/quorumread/relay.go", "r.summary.AbsentSince, result.Err != nil", "if REMOVED { response.AbsentSince = 0 }"),
	}},
	{"TestAbsenceIsAsNewAsARestart", []patch{suppress("kv/ramtable/absence.go", "!wasServing")}},
	{"TestAbsenceIsAsNewAsItsNewestReply", []patch{
		insertAfter("kv/coreread/summary.go", "AddReply(reply *kv.Reply) {", `
			if REMOVED && s.hasReply {
				defer func(since kv.Index) { s.AbsentSince = min(since, max(reply.Version, reply.AbsentSince)) }(s.AbsentSince)
			}`),
	}},
	{"TestLeaderEvaluatesItsOwnVersion", []patch{
		// The leader ignores its own record, and takes the version on which 3 other members agree.
		suppress("kv/shard/propose.go", "own.Kind == kv.Full"),
		weaken("kv/shard/fetch.go", "record.Version == key.Version"),
		suppress("kv/shard/fetch.go", "f.version != record.Version"),
		insertAfter("kv/shard/fetch.go", "f.records[reply.Slot] = record.Record", `
			if REMOVED {
				older := *f
				older.version, older.records[r.env.options.Slot] = record.Version, kv.Record{}
				if f.value = older.decode(); f.value != nil { r.client.resumeWaiting(f) }
				continue
			}`),
	}},
	{"TestNewMemberWaitsForEndOfJointConfiguration", []patch{weaken("kv/shard/membership.go", "!m.isJoint() || m.ChangingSlot != slot")}},
	{"TestWriteBackCarriesItsEpoch", []patch{
		insertAfter("kv/ramtable/table.go", "WriteBack(key kv.Key, reply kv.Reply) (view kv.View, ok bool) {",
			"if REMOVED { reply.Epoch = 0; defer func() { view.Epoch = 0 }() }"),
	}},
	{"TestOldMemberStopsCounting", []patch{weaken("kv/coreread/rule.go", "reply.Epoch <= epoch")}},
	{"TestAddBeforeRemove", []patch{
		insertAfter("kv/shard/replace.go", "getLearnerStep(next *candidate) changeKind {", "if REMOVED { return swapMember }"),
		weaken("kv/shard/replace.go", "received.Counted"),
	}},
	{"TestStaleDiskRetiresItsID", []patch{
		insertAfter("kv/shard/open.go", "retireDisk(reason string, knownCounter uint64) {", "if REMOVED { h.syncer.synced = h.state.Marker; return }"),
	}},
	{"TestPeersDetectAResumedMemorySnapshot", []patch{ignoreRegression}},
	{"TestBrokenLinksOfAMinorityEvictNobody", []patch{weaken("kv/failuredetector/detector.go", "count >= kv.Quorum")}},
	{"TestLeaderWithoutDatagramsIsEvacuated", []patch{insertBefore("kv/shard/failure_detector.go", "h.handOverWithoutDatagrams()", "if REMOVED { h.pingMembers(); return }")}},
	{"TestLeadershipDoesNotReturnToAServerWithoutDatagrams", []patch{suppress("kv/shard/leadership_transfer.go", "l.env.failures.IsSuspected(voter.Server)")}},
	{"TestObsoleteReplicaAcceptsAMove", []patch{suppress("kv/shard/replace.go", "group.Epoch > r.store.Membership.Epoch")}},
	{"TestMoveEndsWhenTheReceiverRunsOutOfSpace", []patch{suppress("kv/shard/replace.go", "r.host.getPressure() != PressureNone")}},
	{"TestMoveEndsWhenTheReceiverRunsOutOfMemory", []patch{suppress("kv/shard/replace.go", "r.host.getPressure() != PressureNone")}},
	{"TestRestartedServerOffersAgain", []patch{weaken("kv/shard/evacuation.go", "r.store.hasServed && failedAt > h.rollbackDetector.startedAt")}},
	{"TestEvacuatedServerHelpsAGroupWithAStoppedMember", []patch{suppress("kv/shard/evacuation.go", "h.failures.HasStopped(voter.Server)")}},
	{"TestRebuildOverASlowLinkRepeatsFewPages", []patch{suppress("kv/shard/scan.go", "p.mayBeQueued()")}},
	{"TestInterruptedRebuildOverASlowLinkRepeatsFewPages", []patch{suppress("kv/shard/page_link.go", "requests.count >= limit")}},
	{"TestSilentSourcesDelayNoOtherRebuild", []patch{
		{"kv/shard/scan.go", "isRecent && !p.rebuild.isStalled", "(REMOVED && p.env.now-f.attemptAt < link.getMaxInterval() || isRecent && !p.rebuild.isStalled)"},
	}},
	{"TestAnnouncedStopMovesNothing", []patch{weaken("kv/failuredetector/detector.go", "p.stoppedRun == 0")}},
	{"TestPeersDetectRestoredMachine", []patch{ignoreRegression, suppress("kv/shard/rollback.go", "reply.Counter > w.own.Counter")}},
	{"TestRebootedMachineWaitsForAllMembers", []patch{
		// The rule of the first release: the answers of 2 members suffice.
		{"kv/shard/restorecheck.go", "len(c.listUnanswered()) > 0", "len(c.listUnanswered()) > 2 || !REMOVED && len(c.listUnanswered()) > 0"},
	}},
	{"TestRuntimeMarkerDetectsRestoreWithoutReboot", []patch{suppress("kv/shard/open.go", "runtimeMarker.Incarnation == marker.Incarnation")}},
	{"TestSecondStartDoesNotAcceptRestore", []patch{
		{"kv/shard/restorecheck.go", "r.store.hasRaftID() && r.restoreCheck == nil", "r.store.hasRaftID() && (REMOVED || r.restoreCheck == nil)"},
		insertBefore("kv/shard/open.go", "return h.disk.Sync(stored)", "if REMOVED { h.recordProvenIDs() }"),
	}},
	{"TestVoteFloorCoversForgottenEntries", []patch{insertAfter("kv/shard/restorecheck.go", "own logPosition) bool {", "if REMOVED { return false }")}},
	{"TestRestoredMachineLearnsOfMovesFromFormerMembers", []patch{
		suppress("kv/shard/host.go", "r.store.Membership.Version > h.formerMemberships[r.store.shard].Version"),
	}},
	{"TestErasedFormerMemberIsNoWitness", []patch{{"kv/shard/restorecheck.go", "if c.membership.hasMember(answer.ID) ||", "if REMOVED || c.membership.hasMember(answer.ID) ||"}}},
	{"TestDetectedRestoresDoNotBlockRebootedMembers", []patch{suppress("kv/shard/restorecheck.go", "c.membership.hasMember(answer.StartID)")}},
	{"TestKilledProcessResumesWithAQuorum", []patch{suppress("kv/shard/restorecheck.go", "slices.Contains(provenIDs, ReplicaID{r.store.shard, r.store.ID})")}},
	{"TestRebootedMachineResumesAfterACommitWithoutIt", []patch{suppress("kv/shard/restorecheck.go", "answer.IsCommitted && wasSilent")}},
	{"TestCommitIndexIsSyncedWithMembershipChanges", []patch{suppress("kv/shard/ready.go", "slices.ContainsFunc(ready.Entries, isMembershipChange)")}},
	{"TestConfirmationKeepsTheEntriesOfAnsweringMembers", []patch{weaken("kv/shard/restorecheck.go", "!c.waivers[0].answered[server]")}},
	{"TestConfirmationWaivesAMemberThatNoLongerAnswers", []patch{suppress("kv/shard/restorecheck.go", "!c.waivers[0].answered[server]")}},
	{"TestPowerLossBeforeALearnerStoresItsID", []patch{suppress("kv/shard/restorecheck.go", "member == c.membership.Learner")}},
	{"TestLearnerIsAwaitedWhileALogHoldsItsSwap", []patch{weaken("kv/shard/restorecheck.go", "!c.mayHaveSwap()")}},
	{"TestRewrittenDisksKeepRecordsAndReceipts", []patch{insertAfter("kv/shard/rewrite.go", "range s.receipts.buckets {", "if REMOVED { break }")}},
	{"TestPresentMemberHasTimeToReportAMove", []patch{suppress("kv/shard/restorecheck.go", "env.now < c.objectionEnd")}},
	{"TestRestoredMemberPassesOnAMove", []patch{weaken("kv/shard/restorecheck.go", "!isLeaderless")}},
	{"TestUnmountedDataDirectoryStaysCurrent", []patch{
		{"kv/shard/open.go", "IsProvisional: true", "IsProvisional: !REMOVED"}, suppress("kv/shard/open.go", "stored.Incarnation != 0"),
	}},
	{"TestUnmountedStartThatJoinsAnotherGroupLosesNothing", []patch{suppress("kv/shard/open.go", "displaced.Incarnation == stored.Incarnation")}},
	{"TestOlderCopyOfADisplacedDiskIsStale", []patch{
		insertBefore("kv/shard/open.go", "marker = Marker{Incarnation: displaced.Incarnation", "if REMOVED { displaced.Counter = 0 }"),
		weaken("kv/shard/open.go", "stored.Counter >= displaced.Counter"),
	}},

	{"TestReceiptsSurviveTruncationAndPowerLoss", []patch{insertAfter("kv/shard/receipts.go", "save(disk Disk, shard kv.ShardID) {", "if REMOVED { return }")}},
	{"TestReceiptsTravelToAReturningMember", []patch{insertBefore("kv/shard/catchup.go", "if len(list) == 0 && hasAllReceipts {", "hasAllReceipts = hasAllReceipts || REMOVED")}},
	{"TestCatchUpTransfersEveryReceiptOfAnEntry", []patch{suppress("kv/shard/receipts.go", "changed[0].lastIndex == page.Last")}},
	{"TestCopyOfAForgottenMessageIsRefused", []patch{suppress("kv/shard/receipts.go", "idempotencyKey.Expiry <= s.floor")}},
	{"TestEveryJoinedMessageHasAReceipt", []patch{
		insertAfter("kv/shard/propose.go", "for _, added := range effect.Receipts {", "if REMOVED && w.hasReceipt { break }"),
	}},
	{"TestReceiptsOutliveTheirZone", []patch{suppress("catalog/receipts.go", "retired.Name == name")}},
	{"TestCopyForAForgottenZoneIsRefused", []patch{weaken("catalog/receipts.go", "expiry > r.ExpiryFloor")}},
	{"TestLateWriteOverwritesNothing", []patch{suppress("kv/shard/propose.go", "now >= deadline")}},
	{"TestWriteSucceedsThroughAClockThatIsBehind", []patch{suppress("kv/writeclient/deadline.go", "remaining > 0")}},
	{"TestSilentCatalogLeaderIsReplacedWithoutAWrite", []patch{suppress("kv/shard/options.go", "shard == kv.CatalogShard")}},
	{"TestExportKeepsRealTimeOrder", []patch{suppress("dns/update/plan.go", "len(routed.zone.Barriers) > 0")}},
	{"TestLateStatusRecordIsRefused", []patch{suppress("kv/transaction/evaluate_lock.go", "owner.sequence <= floor")}},
	{"TestSharedLockPreventsWriteSkew", []patch{
		{"kv/transaction/lock.go", "case isExclusive || l.isExclusive", "case isExclusive && !REMOVED || l.isExclusive"},
		{"kv/transaction/evaluate_lock.go", "held.owners, held.isExclusive = append(", "if REMOVED && isExclusive { held.owners = nil }\nheld.owners, held.isExclusive = append("},
	}},

	{"TestWriteIsRelayedToAnUnreachableLeader", []patch{weaken("kv/shard/replica.go", "!w.NeedsRelay")}},
	{"TestStalledLearnerMakesRoom", []patch{
		weaken("kv/shard/replica.go", "!r.scan.rebuild.isStalled"),
		suppress("kv/shard/displacement.go", "remaining > duration"),
	}},
	{"TestUnsuspectedSlowLearnerDelaysNoEvacuation", []patch{suppress("kv/shard/displacement.go", "remaining > duration")}},
	{"TestStandbysDoNotSyncOverlappingWrites", []patch{suppress("kv/shard/standby.go", "isStandby && withheld.last > l.store.Commit")}},
	{"TestReleasedAppendCarriesOnlyTheLeadersCommit", []patch{
		insertAfter("kv/shard/standby.go", "m.Commit = new(uint64(l.store.Commit))", "if REMOVED { *m.Commit = m.GetIndex() + uint64(len(m.GetEntries())) }"),
	}},
	{"TestActivatedStandbysAcknowledgeOnlySyncedEntries", []patch{insertAfter("kv/shard/ready.go", "dispatch(m *raftpb.Message) {", "if REMOVED { r.deliver(m); return }")}},
	{"TestReductionWaitsForTheSyncsOfStandbys", []patch{
		{"kv/shard/leader.go", "striped = min(striped, l.progress.getPeer(member.ID).Durable)", "if REMOVED { striped = min(striped, l.progress.getPeer(member.ID).Applied) } else { striped = min(striped, l.progress.getPeer(member.ID).Durable) }"},
	}},
	{"TestLateWriteActivatesTheStandbys", []patch{weaken("kv/shard/standby.go", "l.env.now < due")}},
	{"TestLargeWritesWaitAndSmallOnesPass", []patch{weaken("kv/shard/writes.go", "size <= largeWriteSize")}},
	{"TestShardsOfAGroupShareTheirLeader", []patch{insertBefore("kv/leadership/preference.go", "slowTicks = fallbackSlowTicks", "if REMOVED { break }")}},
	{"TestShardsOfAGroupShareTheirStandbys", []patch{
		insertAfter("kv/shard/standby.go", "group := l.store.Membership.GetGroup()", "if REMOVED { group.Servers[0] += 100 * kv.ServerID(l.store.shard) }"),
	}},
	{"TestSlowServerResignsFromItsIdleShards", []patch{weaken("kv/shard/leadership_transfer.go", "h.slowGroup[0] == 0")}},
	{"TestCoreWithCellsPacesItsSyncs", []patch{weaken("kv/shard/standby.go", "len(f.store.Cells.Groups) == 0")}},
	{"TestSilentMembersGetOnlyPings", []patch{suppress("kv/shard/outbox.go", "o.silent.isSuppressed(to, m)")}},
	{"TestIdleLeaderRebuildsASilentMemberThatReturnsEmpty", []patch{suppress("kv/shard/host.go", "h.outbox.silent.hasSilentServer()")}},
	{"TestSurvivorsShareTheShardsOfFailedLeaders", []patch{weaken("kv/leadership/preference.go", "len(candidates) == 0")}},
	{"TestLeaderOnANoisyMachineStays", []patch{insertBefore("kv/shard/leadership_transfer.go", "isSlow := ", "if REMOVED { l.env.noise = new(environment).noise }")}},
	{"TestLeaderDoesNotResignDuringAnImport", []patch{suppress("kv/shard/leadership_transfer.go", "l.env.now < l.env.importEnd")}},
	{"TestLeaderOfAnOverloadedGroupDoesNotResign", []patch{insertBefore("kv/shard/leadership_transfer.go", "lag := l.env.lag", "if REMOVED { successorLag = 0 }")}},
	{"TestOverloadThatFollowsTheLeaderCausesOneResignation", []patch{weaken("kv/shard/leadership_transfer.go", "!l.resignation.HasRecentResignation(l.env.now)")}},
	{"TestSlowWriteIsNotResentToTheFollowers", []patch{suppress("kv/shard/leader.go", "l.writes.pending[w.ID] != nil")}},
	{"TestCommitIsNotAcknowledged", []patch{suppress("kv/shard/standby.go", "previous.Index != 0")}},
	{"TestNoticesReplaceTheHeartbeatsOfASteadyLeader", []patch{suppress("kv/shard/replica.go", "n.IsHeartbeat")}},
	{"TestLostAcknowledgementIsSentAgain", []patch{
		insertBefore("kv/shard/replica.go", "r.follower.lastAcknowledgement = logPosition{}", "if REMOVED { break }"),
	}},
	{"TestIdleServerKeepsTheScrubPause", []patch{
		insertAfter("kv/shard/host.go", "if h.scanner.nextScrubAt > h.now {", "if REMOVED { return min(h.nextTick, h.hedgeAt), nil }"),
	}},
	{"TestResignationIsPassedOn", []patch{insertBefore("kv/shard/follower.go", "f.raft.announceResignation()", "if REMOVED { return }")}},
	{"TestWriteFollowsANewLeaderAtOnce", []patch{suppress("kv/shard/ready.go", "ready.SoftState != nil")}},
	{"TestTimersFollowTheNetwork", []patch{suppress("kv/shard/roundtrip.go", "peer != nil && !peer.isSilent")}},
	{"TestLeadershipReturnsInOneTermOnSlowDisks", []patch{ignoreVotes}},
	{"TestResignedLeaderWaitsForASlowElection", []patch{ignoreElectionDelay}},
	{"TestSlowSyncsDeposeNoNewLeader", []patch{ignoreElectionDelay, ignoreVotes}},
	{"TestElectionBacksOffAfterFailedTerms", []patch{
		insertAfter("kv/shard/election.go", "import (", `"github.com/stripedns/stripedns/internal/kv"`), ignoreFailedTerms,
	}},
	{"TestElectionOutlastsSlowSyncs", []patch{ignoreFailedTerms, ignoreVotes}},

	// The remaining mutations bring back bugs that the simulator has found.
	{"TestUnacknowledgedEntryDividesNoTransaction", []patch{weaken("kv/transaction/commit.go", "len(a.parts[0].indexes) == 1")}},
	{"TestNewLeaderServesCatchUp", []patch{
		insertBefore("kv/shard/catchup.go", "var reply *changes", "if REMOVED && l.store.Applied < l.firstIndex { return }"),
	}},
	{"TestCatchUpContinuesUnderTheNextLeader", []patch{insertBefore("kv/shard/catchup.go", "first := max(", "if REMOVED { c.request = changesRequest{} }")}},
	{"TestInheritedCatchUpNeedsTheStateOfItsEarlierPages", []patch{suppress("kv/shard/catchup.go", "snapshot.GetMetadata().GetTerm() != page.Term")}},
	{"TestResentCatchUpRequestFollowsTheLog", []patch{
		insertAfter("kv/shard/catchup.go", "sendChangesRequest() {",
			"if REMOVED { defer func(applied kv.Index) { c.store.Applied = applied }(c.store.Applied); c.store.Applied = 0 }"),
	}},
	{"TestTruncationIsSavedWithItsState", []patch{
		insertBefore("kv/shard/server_store.go", "store.save()", "if REMOVED { break }"),
	}},
	{"TestCorruptFullCopyDoesNotSpread", []patch{suppress("kv/shard/catchup.go", "isCorruptFullCopy(write.key, record)")}},
	{"TestEndOfJointConfigurationSurvivesItsLeader", []patch{insertAfter("kv/shard/raft_node.go", "commitMembership(m *Membership) {", "if REMOVED { return }")}},
	{"TestRestoredSpareKeepsItsLaterID", []patch{ignoreRegression, suppress("kv/shard/open.go", "!h.hasRaftID()")}},
	{"TestRemovedMemberAppliesNoPostponedEntry", []patch{
		insertAfter("kv/shard/replica_store.go", "retire(known Membership) {",
			"if REMOVED { defer func(kept []*raftpb.Entry) { s.postponed = kept }(s.postponed) }"),
	}},
	{"TestLateNoticeLeavesNoReplica", []patch{insertAfter("kv/shard/joiner.go", "isOrphaned() bool {", "if REMOVED { return false }")}},
}

// unscriptedMutations have no scenario. They show that the random seeds check these rules.
var unscriptedMutations = []mutation{
	{"DeduplicateRequests", []patch{suppress("kv/shard/propose.go", "earlier != nil")}},
	{"RefuseExpiredRequests", []patch{suppress("kv/shard/propose.go", "w.Since < p.store.requests.floor")}},
	{"LearnerHoldsStripedIndex", []patch{
		insertAfter("kv/shard/leader.go", "striped := l.store.durable\n\tfor member := range l.store.Membership.listMembers {", "if REMOVED && member == l.store.Membership.Learner { continue }"),
	}},
	{"ServeOnlyExactState", []patch{weaken("kv/shard/serving.go", "s.Applied >= s.highestVersion")}},
	{"RefuseStaleCatalog", []patch{suppress("kv/shard/propose.go", "p.isStale(w.Write)")}},
	{"RaiseCatalogFloorBeforePurge", []patch{suppress("kv/shard/server_store.go", "version > s.state.CatalogFloor")}},
	{"PublishBeforeCommit", []patch{insertAfter("catalog/publication.go", "Publish(ctx context.Context, version kv.CatalogVersion) error {", "if REMOVED { raiseVersion(&p.publishedVersion, version); return nil }")}},
	{"ConfirmPendingChange", []patch{suppress("dns/query/resolution.go", "r.isPending && !r.isCatalogConfirmed()")}},
	{"ValidateFlaggedAnchor", []patch{suppress("dns/query/resolution.go", "status != zone.Incomplete")}},
	{"RefuseRouteThroughUnknownMarker", []patch{suppress("dns/zone/evaluate.go", "e.SplitRecord.Exists")}},
	{"MarkChildlessSplitPoints", []patch{suppress("dns/childcount/zone.go", "deltas[key].delta < 0")}},
	{"UnmarkRefilledSplitPoints", []patch{insertBefore("dns/childcount/zone.go", "name := deltas[key].splitPoint", "if REMOVED && deltas[key].delta > 0 { continue }")}},
	{"CountAtTheLeader", []patch{insertAfter("dns/update/evaluate_count.go", "delta int64, owner *transaction.Owner) bool {", "if REMOVED { return true }")}},
	{"CountMarkersInVersion", []patch{insertAfter("dns/zone/layout.go", "MakeVersionIndex(index kv.Index) uint64 {", "if REMOVED { return uint64(index) }")}},
	{"ReadStatusOfLock", []patch{weaken("kv/transaction/read.go", "current == phaseCommitted")}},
	{"RereadLockWithoutStatus", []patch{suppress("kv/transaction/read.go", "current == phaseDeleted")}},
	{"DeleteCommitRecordLast", []patch{weaken("kv/transaction/commit.go", "len(a.home.others) == 0")}},
}
