package scenario

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxDetectionSeedCount is far above the mean number of seeds that the rarest of the mutations below needs.
const maxDetectionSeedCount = 2000

// TestSeedsDetectAMutationOfEachCellRule keeps the random faults strong enough for the rules 1 to 11, in that order.
func TestSeedsDetectAMutationOfEachCellRule(t *testing.T) {
	// The overlay equals that of TestRemovingEachRuleFailsItsScenario, so the two share the build cache.
	binary := buildPatched(t, slices.Concat(mutations, cellMutations, leaseMutations), simulatePath, "build")
	for _, name := range []string{
		"TestCommitWaitsForThreeMembersOfEachCell", "TestCellsGetOnlyStableValues", "TestPendingReplyAnswersNoRead",
		"TestRestartedMemberWaitsForItsFence", "TestMemberServesOnlyActiveGenerations", "TestForcedDeactivationReleasesEarlierEntries",
		"TestCellKeepsTheIndexOfADeletion", "TestRecoveryEndsEveryGeneration",
	} {
		t.Run(name, func(t *testing.T) { requireDetection(t, binary, name, "--cells") })
	}
	for _, m := range leaseMutations {
		t.Run(m.name, func(t *testing.T) { requireDetection(t, binary, m.name, "--leases") })
	}
}

// requireDetection requires that one of the seeds that selectionFlag selects fails under the mutation, and passes without it.
func requireDetection(t *testing.T, binary, mutationName, selectionFlag string) {
	output, _ := runPatched(t, binary, mutationName, selectionFlag, "--count", strconv.Itoa(maxDetectionSeedCount), "--max-failures", "1")
	failure, _, _ := strings.Cut(output, "\n")
	seed, _, _ := strings.Cut(strings.TrimPrefix(failure, "seed "), ":")
	require.True(t, strings.HasPrefix(failure, "seed "), "no seed fails without the rule:\n%s", output)
	output, err := runPatched(t, binary, "", "--seed", seed, "--count", "1")
	require.NoError(t, err, "seed %s also fails with the rule:\n%s", seed, output)
	t.Log(failure)
}

// leaseMutations removes the rules of leases. Only random seeds detect them.
var leaseMutations = []mutation{
	// Rule 9: a majority grants the lease, it counts from the request, and each read checks it.
	{"read without a lease", []patch{weaken("kv/ramtable/cell.go", "t.cell.hasLease == nil")}},
	{"lease from a third of the witnesses", []patch{
		insertBefore("kv/celllease/holder.go", "return getRanked(", "if REMOVED { return getRanked(set.ListServers(), len(set.ListServers())/3, getGrant) }"),
	}},
	{"lease from the arrival of the grant", []patch{insertBefore("kv/celllease/holder.go", "h.grants[key] = max(", "if REMOVED { sentAt = h.now }")}},
	{"grant for an earlier start", []patch{suppress("kv/celllease/holder.go", "granted.Nonce != h.nonce")}},
	// Rule 10: a majority refuses, and three servers then wait.
	{"refusal by a minority", []patch{suppress("kv/celllease/state.go", "len(servers)-len(missing) < set.getMajority()")}},
	{"wait on two clocks", []patch{{"kv/celllease/revocation.go", "v.expired.Count() < kv.Quorum", "v.expired.Count() < kv.Quorum && !(REMOVED && v.expired.Count() == 2)"}}},
	// Rule 11: a witness that starts reads the catalog, and a revocation needs each witness set.
	{"witness grants before its quorum read", []patch{suppress("kv/celllease/witness.go", "!w.isConfirmed")}},
	{"refusal by the newest set alone", []patch{
		insertBefore("kv/celllease/state.go", "missing := ", "if REMOVED && set.Number != s.GetNewestSet().Number { continue }"),
	}},
	{"grant for a retired set", []patch{weaken("kv/celllease/holder.go", "set.Number > granted.RetiredSet")}},
}

// cellMutations removes the rules of the protocol of cells.
var cellMutations = []mutation{
	// Rule 1: invalidate before commit.
	{"TestCommitWaitsForThreeMembersOfEachCell", []patch{
		insertBefore("kv/cellfeed/feed.go", "return indexes[kv.GroupSize-kv.Quorum]", "if REMOVED { return indexes[kv.GroupSize-kv.Quorum+1] }"),
	}},
	{"TestNewLeaderInvalidatesItsUncommittedEntries", []patch{
		insertBefore("kv/shard/cells.go", "g.AddProposed(entry)", "if REMOVED && logged.GetTerm() != l.term { entry.Records = nil }"),
	}},
	{"TestReportOfAnEarlierTermCountsForNoEntry", []patch{weaken("kv/cellfeed/feed.go", "report.Term == f.term")}},
	{"TestReportAfterAGapCountsForNoEntry", []patch{weaken("kv/cellfeed/gate.go", "reported.After <= max(m.held, f.commit)")}},
	{"TestPublicationRaisesTheCatalogFloorOfCells", []patch{suppress("kv/cellfeed/gate.go", "entry.CatalogVersion > f.proposedCatalog")}},
	// Rule 2: cells get only stable writes, and keep the highest invalidation by position.
	{"TestCellsGetOnlyStableValues", []patch{
		insertBefore("kv/shard/cells.go", "l.cells.SetStable(l.progress", "if REMOVED { l.cells.SetStable(l.store.Applied, l.store.CatalogVersion) }"),
	}},
	{"TestInvalidationOfADeposedLeaderExpires", []patch{
		insertBefore("kv/cell.go", "return cmp.Or(cmp.Compare(p.Term", `if RemovedRule == "TestInvalidationOfADeposedLeaderExpires" { return cmp.Compare(p.Index, other.Index) }`),
	}},
	{"TestMemberKeepsTheHighestInvalidation", []patch{
		insertBefore("kv/ramtable/cell.go", "if c.pending == nil {", "if _, found := c.pending[digest]; found && REMOVED { return }"),
	}},
	{"TestLockedMarkerAnswersNoRead", []patch{suppress("kv/ramtable/cell.go", "reply.IsPlaceholder()")}},
	// Rule 3: a read takes three replies with nothing pending, all requested after the lookup arrived.
	{"TestPendingReplyAnswersNoRead", []patch{suppress("kv/cellread/rule.go", "reply.IsPending")}},
	{"TestDeferredLookupTakesNoEarlierRead", []patch{weaken("kv/quorumread/deferral.go", "lookup.sendOrder <= r.sendOrder")}},
	{"TestFarCellReadsALargePendingValue", []patch{
		{"kv/quorumread/forward.go", "if r.phase == phaseForwarded {", "if r.phase == phaseForwarded && !REMOVED {"},
	}},
	{"TestFarCellReadsALargeValueInTwoRoundTrips", []patch{suppress("kv/quorumread/send.go", "r.needsStreams")}},
	{"TestFarCellAcceptsPartsInAnyOrder", []patch{
		insertBefore("kv/quorumread/parts.go", "p := &r.partialValue", "if REMOVED && int(response.AsOf) != len(r.parts) { return false }"),
	}},
	// Rule 4: a member that starts answers only after its fence and its fill.
	{"TestRestartedMemberWaitsForItsFence", []patch{{"kv/cellmember/replica.go", "r.isExact() && r.isFenced", "r.isExact() && (REMOVED || r.isFenced)"}}},
	{"TestEndOfADeposedLeadersLogIsNoFence", []patch{
		insertAfter("kv/cellfeed/stream.go", "m.fence, m.isFenceSent = f.last+1, false", "if REMOVED { m.fence = f.last }"),
	}},
	{"TestFillKeepsInvalidations", []patch{
		insertAfter("kv/ramtable/cell.go", "func (t *Table) Clear(hashSeed uint64) {", "if REMOVED { t.cell.pending, t.cell.arrivals = nil, nil }"),
	}},
	{"TestFillWaitsForTheStreamToPassItsSources", []patch{{"kv/cellmember/fill.go", "|| r.asOf.Index < r.fill.End", "|| !REMOVED && r.asOf.Index < r.fill.End"}}},
	{"TestFillRestoresNoDeletedValue", []patch{weaken("kv/cellmember/fill.go", "r.table.Get(record.Key).Version < record.Version")}},
	{"TestPartialFillEndsNoInvalidation", []patch{insertAfter("kv/cellmember/replica.go", "if r.maybeFinishFill(); r.isFillPartial() {",
		"if REMOVED { r.table.Lock(); r.table.SetCellView(r.asOf, r.active, true); r.table.Unlock() }")}},
	{"TestPartialFillNeedsEveryDeletion", []patch{weaken("kv/cellfill/deletions.go", "since >= d.floor")}},
	{"TestReturningMembersFillOnlyWhatTheyHaveMissed", []patch{suppress("kv/cellfill/deletions.go", "record.Kind == kv.Tombstone")}},
	{"TestLeaderWithAnEmptyBufferStopsNoMember", []patch{weaken("kv/cellmember/fill.go", "!r.member.hasFormat(kv.Format5)")}},
	{"TestPausedMemberIsNotStreamedWhatItFills", []patch{suppress("kv/cellfeed/stream.go", "m.streamed < f.buffer.getFloor()")}},
	{"TestRepairRestoresNoDeletedValue", []patch{weaken("kv/cellfill/check.go", "asOf <= g.applied")}},
	// Rule 5: the active generations are part of the log.
	{"TestMemberServesOnlyActiveGenerations", []patch{weaken("kv/ramtable/cell.go", "slices.Contains(t.cell.active, generation)")}},
	{"TestOlderCatalogActivatesNoGenerationAgain", []patch{suppress("kv/cellfeed/generations.go", "f.plan.CatalogVersion < f.state.CatalogVersion")}},
	{"TestUnlistedGenerationIsNotActivatedLater", []patch{
		{"kv/cellfeed/generations.go", "needsVersion := len(", "needsVersion := !REMOVED && len("},
		weaken("kv/shard/cell_status.go", "s.CellVersion >= since"),
	}},
	// Rule 6: a planned deactivation invalidates every key, and a forced one counts for earlier entries too.
	{"TestPlannedDeactivationInvalidatesEveryKey", []patch{
		insertAfter("kv/cellfeed/gate.go", "invalidation.Ending = f.changeState(entry.Index, *entry.State)", "if REMOVED { invalidation.Ending = nil }"),
	}},
	{"TestForcedDeactivationReleasesEarlierEntries", []patch{suppress("kv/cellfeed/generations.go", "plan.HasEnded(g.generation)")}},
	{"TestRestartedMemberServesNoEndedGeneration", []patch{suppress("kv/cellmember/replica.go", "slices.ContainsFunc(served, isUnlisted)")}},
	// Rule 7: the stable index keeps its meaning.
	{"TestCellKeepsTheIndexOfADeletion", []patch{
		insertAfter("kv/ramtable/cell.go", "DeleteAt(key kv.Key, version kv.Index) {", "if REMOVED { version = 0 }"),
	}},
	{"TestAbsenceAfterAFillHasTheFillsIndex", []patch{
		insertBefore("kv/ramtable/cell.go", "t.SetView(kv.View{AsOf: asOf.Index}, isServing)", "if REMOVED && !t.isServing { defer func() { t.absences = absenceFloors{} }() }"),
	}},
	// Rule 8: a recovery ends every generation.
	{"TestRecoveryEndsEveryGeneration", []patch{suppress("kv/shard/recover.go", "r.store.shard != kv.CatalogShard && h.options.GetFormat() >= kv.Format4")}},
	{"TestRecoveredShardWaitsForACutOffCell", []patch{
		insertBefore("kv/shard/recover.go", "r.store.Cells = cellfeed.State{", "if REMOVED { cells.Groups = nil }"),
	}},
	{"TestCellsShowTheDamageOfARecovery", []patch{
		{"kv/cellmember/replica.go", "r.table.MarkDamaged(log.DamagedAt)", "if !REMOVED { r.table.MarkDamaged(log.DamagedAt) }"},
	}},
}
