package leadership

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// hashMultiplier is 2^32 divided by the golden ratio.
	hashMultiplier = 0x9e3779b1
	// returnSlowTicks is how long the preferred leader must respond quickly to get the shard back.
	returnSlowTicks = 10
	// fallbackSlowTicks is the same for the next choices of a group that shares its leader.
	fallbackSlowTicks = 3
	// slowBalancingSlowTicks outlasts the backlog of writes after an election.
	slowBalancingSlowTicks = 5
	// A member may lead imbalancePercent more shards than the mean, rounded up.
	imbalancePercent = 10
)

// ListPreferredSlots returns the slots that should lead shard, best first.
//
// The shards of a group normally have different leaders, so that all members share the work. sharesLeaders gives them the same
// leader, also while its first choices are down. That suits a group with few writes, because only one leader's writes share packets and syncs.
func ListPreferredSlots(shard kv.ShardID, group kv.Group, sharesLeaders bool) []kv.Slot {
	if !sharesLeaders || shard == kv.CatalogShard {
		return []kv.Slot{kv.Slot(shard % kv.GroupSize)}
	}
	hash := uint32(0)
	for _, server := range group.Servers {
		hash = (hash + uint32(server)) * hashMultiplier
		hash ^= hash >> 16
	}
	// GroupSize is prime, so every stride visits every slot.
	slots, slot, stride := make([]kv.Slot, kv.GroupSize), hash%kv.GroupSize, 1+hash/kv.GroupSize%(kv.GroupSize-1)
	for index := range slots {
		slots[index], slot = kv.Slot(slot), (slot+stride)%kv.GroupSize
	}
	return slots
}

// View is what the leader of one shard knows of its group.
type View struct {
	Shard         kv.ShardID
	Group         kv.Group
	SharesLeaders bool
	LeaderSlot    kv.Slot
	// FastDurations holds the time for which each other member has answered every heartbeat quickly.
	FastDurations [kv.GroupSize]time.Duration
	// SlowTick is the unit of the policy's periods.
	SlowTick time.Duration
}

// ChooseSuccessor returns the member that should take the shard over, if there is one. countLeaders returns the number of the group's
// data shards that each member leads or is about to lead.
func (v *View) ChooseSuccessor(countLeaders func() [kv.GroupSize]int) (successor kv.Slot, found bool) {
	preferred, slowTicks := ListPreferredSlots(v.Shard, v.Group, v.SharesLeaders), time.Duration(returnSlowTicks)
	for _, slot := range preferred {
		if slot == v.LeaderSlot || v.FastDurations[slot] >= slowTicks*v.SlowTick {
			return slot, slot != v.LeaderSlot
		}
		slowTicks = fallbackSlowTicks
	}
	if v.Shard == kv.CatalogShard {
		return 0, false
	}
	return v.chooseLeastLoaded(countLeaders())
}

// getBalancingDelay returns the time for which a member must have been fast to take a shard for balance. Writes wait for the
// election, and right after a failure they have waited already. A transfer that needs the vote of a slow member therefore comes later.
func (v *View) getBalancingDelay() time.Duration {
	fastCount, shortDelay := 1, v.SlowTick/3
	for slot, duration := range v.FastDurations {
		if kv.Slot(slot) != v.LeaderSlot && duration >= shortDelay {
			fastCount++
		}
	}
	if fastCount < kv.Quorum {
		return slowBalancingSlowTicks * v.SlowTick
	}
	return shortDelay
}

// chooseLeastLoaded returns the fast member that leads the fewest shards, if the leader has more than its share. Elections favor
// the members with the longest logs, so one survivor can win all shards of a failed server.
func (v *View) chooseLeastLoaded(ledCounts [kv.GroupSize]int) (successor kv.Slot, found bool) {
	var candidates []kv.Slot
	shardCount := 0
	for offset := range kv.GroupSize {
		// The order differs by shard, so that two leaders rarely choose the same successor at once.
		slot := kv.Slot((int(v.Shard) + offset) % kv.GroupSize)
		shardCount += ledCounts[slot]
		// A member that leads nothing has lately failed or resigned, and may do so again.
		required := returnSlowTicks * v.SlowTick
		if ledCounts[slot] > 0 {
			required = v.getBalancingDelay()
		}
		if slot != v.LeaderSlot && v.FastDurations[slot] >= required {
			candidates = append(candidates, slot)
		}
	}
	ownCount := ledCounts[v.LeaderSlot]
	if len(candidates) == 0 || 100*(ownCount-1)*(len(candidates)+1) < (100+imbalancePercent)*shardCount {
		return 0, false
	}
	return slices.MinFunc(candidates, func(a, b kv.Slot) int { return ledCounts[a] - ledCounts[b] }), true
}
