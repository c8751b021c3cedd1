package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/leadership"
)

// This file moves a leadership to a member with better paths to the cells. A data shard needs them for its commits and activations, and
// the leader of the metadata group for revocations and returns. Every member measures its paths, whether or not it leads.

// watchedCells holds the cell groups that a host's shards need at one catalog version.
type watchedCells struct {
	catalogVersion kv.CatalogVersion
	byShard        map[kv.ShardID][]leadership.CellGroup
	byGeneration   map[kv.Generation]leadership.CellGroup
}

// followCellGroups updates h.watchedCells after a change of the catalog or of the host's shards.
func (h *Host) followCellGroups() {
	watched := &h.watchedCells
	version := h.options.GetCellPlan(kv.CatalogShard + 1).CatalogVersion
	isUnknown := func(shard kv.ShardID) bool { _, found := watched.byShard[shard]; return !found }
	if version == watched.catalogVersion && len(watched.byShard) == len(h.replicaShards) && !slices.ContainsFunc(h.replicaShards, isUnknown) {
		return
	}
	*watched = watchedCells{version, map[kv.ShardID][]leadership.CellGroup{}, map[kv.Generation]leadership.CellGroup{}}
	var allGroups []leadership.CellGroup
	for _, shard := range h.replicaShards {
		first, last := shard, shard
		if shard == kv.CatalogShard {
			first, last = kv.CatalogShard+1, kv.ShardID(h.options.ShardCount)
		}
		var groups []leadership.CellGroup
		for id := first; id <= last; id++ {
			plan := h.options.GetCellPlan(id)
			for _, group := range slices.Concat(plan.Groups, plan.Retired) {
				if watched.byGeneration[group.Epoch] = group.Servers; !slices.Contains(groups, group.Servers) {
					groups = append(groups, group.Servers)
				}
			}
		}
		watched.byShard[shard], allGroups = groups, append(allGroups, groups...)
	}
	h.cellPaths.SetGroups(allGroups)
}

// measureCellPaths runs at the end of a tick.
func (h *Host) measureCellPaths(isBusy bool) {
	if h.options.GetCellPlan == nil || h.hasUnusableDisk() {
		return
	}
	h.followCellGroups()
	for _, group := range h.cellPaths.Update(h.now) {
		h.options.Logger.Warn("transferring the leaderships that need a cell group, because it answers the other members much sooner", "servers", group)
	}
	dueAt, isNeeded := h.cellPaths.GetNextRound(h.now, isBusy)
	if !isNeeded {
		return
	}
	if h.now >= dueAt {
		targets, reports := h.cellPaths.StartRound(h.now)
		// No cell has kv.CatalogShard, and a server acknowledges the invalidations of a shard that it lacks.
		probe := cellwire.Append(nil, &cellwire.Invalidate{Log: cellwire.Log{Shard: kv.CatalogShard}, SentAt: h.now})
		for _, server := range targets {
			h.options.Send(server, probe)
		}
		for _, server := range slices.Sorted(maps.Keys(h.listPartners())) {
			h.send(server, message{CellPaths: &reports})
		}
		dueAt, _ = h.cellPaths.GetNextRound(h.now, isBusy)
	}
	h.nextTick = min(h.nextTick, dueAt)
}

// CompareCellPaths makes this server compare its paths to the cells with those of its partners, as a busy one does anyway.
func (h *Host) CompareCellPaths() { h.cellPaths.RequestComparison(h.options.Now()) }

// ListOverdueGenerations returns the generations of cells for which an entry has waited for timeout. It must be called at a much shorter
// interval. It omits one at first if this server's path is probably at fault, so that the shards move before a running cell is revoked.
func (h *Host) ListOverdueGenerations(timeout time.Duration) []kv.Generation {
	now := h.options.Now()
	return slices.DeleteFunc(h.cellSender.ListOverdue(now, timeout), func(generation kv.Generation) bool {
		return h.cellPaths.TryDeferComplaint(h.watchedCells.byGeneration[generation], now, timeout)
	})
}

func (l *leader) countLateCellGroups() int {
	return l.env.cellPaths.CountLate(l.env.watchedCells.byShard[l.store.shard], l.env.now)
}

// hasWorseCellPaths reports whether more of the shard's cell groups are late for server than for this leader.
func (l *leader) hasWorseCellPaths(server kv.ServerID) bool {
	lateCount, _ := l.env.cellPaths.CountPartnerLate(server, l.env.watchedCells.byShard[l.store.shard])
	return lateCount > 0 && lateCount > l.countLateCellGroups()
}

// pathCandidate is a voter for which fewer cell groups are late than for its leader.
type pathCandidate struct {
	slot      kv.Slot
	lateCount int
	// isImpaired says that it does not serve or is demoted.
	isImpaired bool
}

func (l *leader) listPathCandidates() (candidates []pathCandidate) {
	env, ownCount := l.env, l.countLateCellGroups()
	if ownCount == 0 {
		return nil
	}
	for offset := range kv.GroupSize {
		slot := kv.Slot((int(l.store.shard) + offset) % kv.GroupSize)
		voter := l.store.Membership.Voters[slot]
		lateCount, hasReported := env.cellPaths.CountPartnerLate(voter.Server, env.watchedCells.byShard[l.store.shard])
		if peer := l.progress.getPeer(voter.ID); hasReported && lateCount < ownCount && peer.DiskPressure != PressureFull {
			candidates = append(candidates, pathCandidate{slot, lateCount, !peer.Serving || env.demotion.IsPartnerDemoted(voter.Server)})
		}
	}
	return candidates
}

// maybeTransferForCellPaths passes the shard to a voter with better paths to its cell groups. A leader that lacks them commits nothing, so
// this waits neither for the term's first entry, nor for the end of a membership change, nor for a restarted member to serve.
func (l *leader) maybeTransferForCellPaths() {
	env, voters, candidates := l.env, &l.store.Membership.Voters, l.listPathCandidates()
	if len(candidates) == 0 {
		return
	}
	// A quiescent leader does not know which voters run.
	l.resumeHeartbeats()
	candidates = slices.DeleteFunc(candidates, func(candidate pathCandidate) bool {
		peer := l.progress.getPeer(voters[candidate.slot].ID)
		return env.now-peer.lastContactAt >= env.tuning.getSlowTick() || peer.Applied < min(l.progress.requiredIndex, l.store.Applied)
	})
	if len(candidates) == 0 || env.now < l.transferEnd || l.isResigning() || l.writes.arbitrated.tryDeferTransfer(env.now, env.tuning.getRetryDelay()) {
		return
	}
	ledCounts := env.countLeaders(l.store.Membership.GetGroup())
	getLoad := func(candidate pathCandidate) int {
		if candidate.isImpaired {
			return env.options.ShardCount + ledCounts[candidate.slot]
		}
		return ledCounts[candidate.slot]
	}
	slices.SortStableFunc(candidates, func(a, b pathCandidate) int {
		return cmp.Or(cmp.Compare(a.lateCount, b.lateCount), cmp.Compare(getLoad(a), getLoad(b)))
	})
	successor := voters[candidates[l.pathTransferCount%len(candidates)].slot].ID
	l.transferLeadership(successor)
	if l.pathTransferCount++; l.pathTransferCount > 1 {
		// Raft sees no acknowledgement above the held index, so it may wait for ever for the successor to catch up.
		l.sendTimeoutNow(successor)
	}
}
