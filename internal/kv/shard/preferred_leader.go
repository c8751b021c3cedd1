package shard

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// hashMultiplier is 2^32 divided by the golden ratio.
const hashMultiplier = 0x9e3779b1

// ListPreferredSlots returns the slots that should lead shard, best first.
//
// In a cluster of one group the shards have different leaders, so that all servers share the work. In
// a larger one, sharesLeaders gives all shards of a group the same leader, also while its first choices
// are down. Each group has few writes there, and only one leader's writes can share packets and syncs.
func ListPreferredSlots(shard kv.ShardID, group kv.Group, sharesLeaders bool) []kv.Slot {
	if !sharesLeaders || shard == kv.CatalogShard {
		return []kv.Slot{kv.Slot(shard % kv.GroupSize)}
	}
	hash := uint32(0)
	for _, server := range group.Servers {
		hash = (hash + uint32(server)) * hashMultiplier
		hash ^= hash >> 16
	}
	return orderSlots(hash)
}

// orderSlots returns all slots. Consecutive seeds start at different slots, and those that start at the same one continue differently.
func orderSlots(seed uint32) []kv.Slot {
	// GroupSize is prime, so every stride visits every slot.
	slots, slot, stride := make([]kv.Slot, kv.GroupSize), seed%kv.GroupSize, 1+seed/kv.GroupSize%(kv.GroupSize-1)
	for index := range slots {
		slots[index], slot = kv.Slot(slot), (slot+stride)%kv.GroupSize
	}
	return slots
}

// listPreferredSlots keeps the leaders spread also while servers are down, if they send each write to every cell.
func (s *replicaStore) listPreferredSlots() []kv.Slot {
	if len(s.Cells.Groups) > 0 {
		return orderSlots(uint32(s.shard))
	}
	return ListPreferredSlots(s.shard, s.Membership.GetGroup(), s.env.options.SharesLeaders())
}

func (s *replicaStore) isPreferredLeader() bool {
	return s.listPreferredSlots()[0] == s.env.options.Slot
}

// findBetterLeader returns a voter that is preferred to this leader and has been fast for long enough, or 0.
func (l *leader) findBetterLeader() RaftID {
	slots := l.store.listPreferredSlots()
	if rank := slices.Index(slots, l.env.options.Slot); rank >= 0 {
		slots = slots[:rank]
	}
	tickCount := time.Duration(returnSlowTicks)
	for _, slot := range slots {
		if id := l.store.Membership.Voters[slot].ID; l.env.now-l.progress.getPeer(id).fastSince >= tickCount*l.env.tuning.getSlowTick() {
			return id
		}
		tickCount = fallbackSlowTicks
	}
	return 0
}
