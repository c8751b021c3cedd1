package shard

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/leadership"
)

// feedsCells reports whether any shard of this server has cell groups.
func (h *Host) feedsCells() bool {
	return slices.ContainsFunc(h.replicas, func(r *replica) bool { return len(r.store.Cells.Groups) > 0 })
}

// updateDemotion compares this server with its partners while they have similar work. That needs cells, with which every member leads
// its share, and no import. A server that leads nothing has nothing to hand over, and may be catching up.
func (h *Host) updateDemotion() {
	isComparable := h.now >= h.importEnd && h.feedsCells() &&
		(h.IsDemoted() || slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.leader != nil }))
	if h.demotion.Update(h.now, h.lag, isComparable) {
		h.options.Logger.Warn("transferring all leaderships, because this server is much slower than the other members",
			"delay", h.demotion.GetLoad(h.now).Delay, "duration", h.demotion.GetDuration())
		h.Counters.Demotions.Add(1)
	}
	if h.demotion.GetLoad(h.now).NeedsComparison {
		h.roundTrips.hastenRound()
	}
}

// IsDemoted reports whether this server should lead no shard, because it is or lately was much slower than its partners.
func (h *Host) IsDemoted() bool { return h.demotion.IsDemoted(h.now) }

// recordLoad takes the load that accompanies a ping or a pong, which is nil if the sender feeds no cells.
func (h *Host) recordLoad(from kv.ServerID, load *leadership.Load) {
	if load == nil {
		return
	}
	if h.demotion.RecordLoad(from, *load, h.now); load.NeedsComparison {
		h.roundTrips.hastenRound()
	}
}

// sendWithLoad sends m, which is a ping or a pong.
func (h *Host) sendWithLoad(to kv.ServerID, m message) {
	if h.feedsCells() {
		m.Load = new(h.demotion.GetLoad(h.now))
	}
	h.send(to, m)
}

// findSuccessorOfDemoted returns the voter that takes the shard over from this demoted server, or 0 if fewer than two could, because one
// would then lead the whole group. A slow server sees every answer late, so it relies on the loads that the voters report.
func (l *leader) findSuccessorOfDemoted() RaftID {
	env, m := l.env, &l.store.Membership
	var candidates []kv.Slot
	for offset := range kv.GroupSize {
		slot := kv.Slot((int(l.store.shard) + offset) % kv.GroupSize)
		server, peer := m.Voters[slot].Server, l.progress.getPeer(m.Voters[slot].ID)
		if env.demotion.CanTakeOver(server) && peer.Serving && peer.Applied >= l.progress.requiredIndex &&
			env.now-peer.lastContactAt < env.tuning.getSlowTick() && !env.failures.IsSuspected(server) && !l.hasWorseCellPaths(server) {
			candidates = append(candidates, slot)
		}
	}
	if len(candidates) < kv.Quorum-1 {
		return 0
	}
	ledCounts := env.countLeaders(m.GetGroup())
	return m.Voters[slices.MinFunc(candidates, func(a, b kv.Slot) int { return ledCounts[a] - ledCounts[b] })].ID
}
