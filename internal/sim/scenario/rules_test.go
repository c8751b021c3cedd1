package scenario

// insertAfter adds statements after the text anchor.
func insertAfter(file, anchor, statements string) patch {
	return patch{file, anchor, anchor + "\n" + statements + "\n"}
}

// insertBefore adds statements before the text anchor.
func insertBefore(file, anchor, statements string) patch {
	return patch{file, anchor, statements + "\n" + anchor}
}

// weaken makes condition true while the rule is removed.
func weaken(file, condition string) patch {
	return patch{file, condition, "(REMOVED || " + condition + ")"}
}

// suppress makes condition false while the rule is removed.
func suppress(file, condition string) patch {
	return patch{file, condition, "!REMOVED && (" + condition + ")"}
}

var mutations = []mutation{
	{"TestAcknowledgeAfterThreeApplies", []patch{
		insertBefore("shard/writes.go", "for len(l.logged) > 0 &&", "if REMOVED { acknowledged = l.Applied }"),
	}},
	{"TestWriteBack", []patch{
		insertBefore("quorum/decide.go", "q.startRound(now, r, round{isWriteBack: true", "if REMOVED { q.succeedWithNewest(r); return }"),
	}},
	{"TestTombstones", []patch{
		insertAfter("shard/records.go", "putLocked(key model.Key, record model.Record) {", "if REMOVED && record.Kind == model.Tombstone { record = model.Record{} }"),
	}},
	{"TestHighestAsOfWins", []patch{
		insertBefore("quorum/decide.go", "switch newest := &r.replies[r.newest]; {", `
			for slot := range r.counted.all {
				if REMOVED && r.replies[slot].Version > r.replies[r.newest].Version { r.newest = slot }
			}`),
	}},
	{"TestCatchUpAfterRestart", []patch{
		insertAfter("shard/replica.go", "r.barrier = readBarrier{nonce: r.host.newNonce()}", "if REMOVED { r.barrier.index = 1; r.changeTable(func() {}) }"),
	}},
	{"TestRestartReplaysLoad", []patch{insertBefore("shard/replica.go", "r.replayEntry(index, updates)", "if REMOVED { continue }")}},
	{"TestTruncationWritesLoad", []patch{insertBefore("shard/log.go", "r.writeDeferred(last)", "if REMOVED { r.deferred = nil }")}},
	{"TestNoJoiningOfReadInFlight", []patch{weaken("quorum/reader.go", "!r.isSent")}},
	{"TestLeaderEvaluatesItsOwnVersion", []patch{
		// The leader ignores its own record, and takes the version on which 3 other members agree.
		suppress("shard/fetch.go", "own.Kind == model.Full"),
		weaken("shard/fetch.go", "record.Version == key.Version"),
		suppress("shard/fetch.go", "f.version != record.Version"),
		insertAfter("shard/fetch.go", "f.records[reply.Slot] = record.Record", `
			if REMOVED {
				older := *f
				older.version, older.records[r.host.options.Slot] = record.Version, model.Record{}
				if f.value = older.decode(); f.value != nil { l.queue, f.waiting = append(l.queue, f.waiting...), nil }
				continue
			}`),
	}},
	{"TestNewHolderWaitsForEndOfJointConfiguration", []patch{weaken("shard/membership.go", "!m.isJoint() || m.ChangingSlot != slot")}},
	{"TestWriteBackCarriesItsEpoch", []patch{
		insertAfter("store/table.go", "WriteBack(key model.Key, reply model.Reply) (view model.View, ok bool) {",
			"if REMOVED { reply.Epoch = 0; defer func() { view.Epoch = 0 }() }"),
	}},
	{"TestOldHolderStopsCounting", []patch{suppress("quorum/reader.go", "response.Epoch > r.route.group.Epoch")}},
	{"TestAddBeforeRemove", []patch{
		insertAfter("shard/replace.go", "getLearnerStep(next *candidate) changeKind {", "if REMOVED { return swapHolder }"),
		weaken("shard/replace.go", "received.Counted"),
	}},
	{"TestStaleDiskRetiresItsID", []patch{
		insertAfter("shard/open.go", "retireDisk(reason string, knownCounter uint64) {", "if REMOVED { h.syncer.synced = h.state.Marker; return }"),
	}},
	{"TestPeersDetectRestoredMachine", []patch{suppress("shard/rollback.go", "reply.Counter > w.own.Counter")}},

	// The remaining mutations bring back bugs that the simulator has found.
	{"TestNewLeaderServesCatchUp", []patch{
		insertBefore("shard/catchup.go", "reply := &changes{", "if REMOVED && r.Applied < l.firstIndex { return }"),
	}},
	{"TestResentCatchUpRequestFollowsTheLog", []patch{
		insertAfter("shard/catchup.go", "sendChangesRequest() {", "if REMOVED { defer func(applied model.Index) { r.Applied = applied }(r.Applied); r.Applied = 0 }"),
	}},
	{"TestTruncationIsSavedWithItsState", []patch{
		insertAfter("shard/sync.go", "package shard", `import "github.com/stripedns/stripedns/internal/model"`),
		insertBefore("shard/sync.go", "r.save()", "if REMOVED { break }"),
	}},
	{"TestCorruptFullCopyDoesNotSpread", []patch{suppress("shard/catchup.go", "isCorruptFullCopy(write.key, record)")}},
	{"TestEndOfJointConfigurationSurvivesItsLeader", []patch{insertAfter("shard/replace.go", "commitMembership(m *Membership) {", "if REMOVED { return }")}},
	{"TestRestoredSpareKeepsItsLaterID", []patch{suppress("shard/open.go", "!slices.ContainsFunc(h.replicas, (*replica).hasRaftID)")}},
	{"TestLateNoticeLeavesNoReplica", []patch{insertAfter("shard/replace.go", "isOrphaned() bool {", "if REMOVED { return false }")}},
}

// unscriptedMutations have no scenario. They show that the random seeds check these rules.
var unscriptedMutations = []mutation{
	{"DeduplicateRequests", []patch{suppress("shard/writes.go", "earlier != nil")}},
	{"RefuseExpiredRequests", []patch{suppress("shard/writes.go", "w.Since < l.requests.floor")}},
	{"SyncBeforeAppendResponse", []patch{insertAfter("shard/ready.go", "dispatch(m *raftpb.Message) {", "if REMOVED { r.deliver(m); return }")}},
	{"StripeOnlyDurableApplies", []patch{
		{"shard/leader.go", "striped = min(striped, l.getPeer(member.ID).Durable)", "if REMOVED { striped = min(striped, l.getPeer(member.ID).Applied) } else { striped = min(striped, l.getPeer(member.ID).Durable) }"},
	}},
	{"LearnerHoldsStripedIndex", []patch{
		insertAfter("shard/leader.go", "striped := l.durable\n\tfor member := range l.Membership.listMembers {", "if REMOVED && member == l.Membership.Learner { continue }"),
	}},
	{"ServeOnlyExactState", []patch{weaken("shard/serving.go", "r.Applied >= r.highestVersion")}},
	{"RefuseStaleCatalog", []patch{suppress("shard/writes.go", "w.Write.CatalogVersion < l.proposedCatalog")}},
	{"RaiseCatalogFloorBeforePurge", []patch{suppress("shard/records.go", "version > h.state.CatalogFloor")}},
	{"PublishBeforeCommit", []patch{insertAfter("meta/publication.go", "Publish(ctx context.Context, version model.CatalogVersion) error {", "if REMOVED { raiseVersion(&c.publishedVersion, version); return nil }")}},
	{"ConfirmPendingChange", []patch{suppress("frontend/resolution.go", "r.isPending && r.confirmedRound < r.round")}},
	{"ValidateFlaggedAnchor", []patch{insertAfter("frontend/stripes.go", "requestUnvalidated(history *anchorHistory) {", "if REMOVED { return }")}},
	{"ReadStatusOfIntent", []patch{{"update/read.go", "held.getVisible(result.Version, record.phase == phaseCommitted)", "held.getVisible(result.Version, REMOVED || record.phase == phaseCommitted)"}}},
	{"RereadIntentWithoutStatus", []patch{weaken("update/read.go", "record.phase != phaseDeleted")}},
	{"WaitForExportBarrier", []patch{suppress("update/plan.go", "len(routed.zone.Barriers) > 0")}},
}
