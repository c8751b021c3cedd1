package shard

import (
	"cmp"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/leadership"
)

func (s *replicaStore) isPreferredLeader() bool {
	return leadership.ListPreferredSlots(s.shard, s.Membership.GetGroup(), s.env.options.SharesLeaders())[0] == s.env.options.Slot
}

// findBetterLeader returns the voter that should take the shard over, or 0.
func (l *leader) findBetterLeader() RaftID {
	env, voters := l.env, &l.store.Membership.Voters
	if isFull := l.store.isFull(); isFull || env.demotion.IsDemoted(env.now) {
		// Writes wait during a transfer, so one that fails is not repeated at once.
		if l.transferEnd != 0 && env.now < l.transferEnd+env.tuning.getSlowTick() {
			return 0
		}
		if isFull {
			return l.progress.findSuccessorOfFull()
		}
		return l.findSuccessorOfDemoted()
	}
	view := leadership.View{
		Shard: l.store.shard, Group: l.store.Membership.GetGroup(), SharesLeaders: env.options.SharesLeaders(), LeaderSlot: env.options.Slot,
		SlowTick: env.tuning.getSlowTick(),
	}
	for slot, voter := range voters {
		view.FastDurations[slot] = env.now - l.progress.getPeer(voter.ID).fastSince
	}
	if slot, found := view.ChooseSuccessor(func() [kv.GroupSize]int { return env.countLeaders(view.Group) }); found {
		return voters[slot].ID
	}
	return 0
}

// countLedShards returns the number of data shards of group that each slot leads. A shard in a transfer or an election counts for its candidate.
func (h *Host) countLedShards(group kv.Group) (counts [kv.GroupSize]int) {
	for _, r := range h.replicas {
		if r.raft == nil || r.store.shard == kv.CatalogShard || r.store.Membership.GetGroup().Servers != group.Servers {
			continue
		}
		status := r.raft.BasicStatus()
		id := RaftID(cmp.Or(status.LeadTransferee, status.Lead, status.GetVote()))
		if slot := slices.IndexFunc(r.store.Membership.Voters[:], func(voter Member) bool { return voter.ID == id }); slot >= 0 {
			counts[slot]++
		}
	}
	return counts
}
