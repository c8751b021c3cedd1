package cellplan

import (
	"cmp"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// domain assigns the shards to the servers of one failure domain.
type domain struct {
	*Input
	slot kv.Slot
	// members and isJoining are indexed by shard. A joining shard keeps its members.
	members   [][kv.GroupSize]kv.ServerID
	isJoining []bool
	// targets lists the servers that may take shards.
	targets []kv.ServerID
	// isHealthy says that most servers are available, apart from one. Otherwise the fault is the domain's, and no dead server is replaced.
	isHealthy bool
	// loads counts each server's shards in members, and freeCounts those that it has memory for.
	loads, freeCounts map[kv.ServerID]int
}

func (i *Input) newDomain(slot kv.Slot, members [][kv.GroupSize]kv.ServerID, isJoining []bool) *domain {
	d := &domain{Input: i, slot: slot, members: members, isJoining: isJoining, loads: map[kv.ServerID]int{}, freeCounts: map[kv.ServerID]int{}}
	for shard := range members {
		d.loads[members[shard][slot]]++
	}
	serverCount, availableCount := 0, 0
	for _, entry := range i.Cell.Servers {
		if entry.Domain != slot {
			continue
		}
		server := i.Servers[entry.ID]
		if server.IsAvailable {
			availableCount++
		}
		// A server that was replaced earlier, or has never started, says nothing about the domain.
		if server.IsResponsive || d.loads[entry.ID] > 0 {
			serverCount++
		}
		if server.IsStable && !entry.IsDraining {
			d.targets, d.freeCounts[entry.ID] = append(d.targets, entry.ID), server.FreeShardCount
		}
	}
	d.isHealthy = 2*availableCount > serverCount-1
	return d
}

// assignShards changes the domain's slot in members. planned is the result of catalog.Cell.PlanLayout.
func (d *domain) assignShards(planned [][kv.GroupSize]kv.ServerID) {
	shares := map[kv.ServerID]int{}
	for shard := range planned {
		shares[planned[shard][d.slot]]++
	}
	var orphans []int
	// Added servers take the last shards. In this order, each server has given up shards before it is considered for others.
	for shard := len(planned) - 1; shard > 0; shard-- {
		member, owner := d.members[shard][d.slot], planned[shard][d.slot]
		isLost, isDraining := d.Servers[member].IsDead && d.isHealthy, d.Cell.FindServer(member).IsDraining
		switch {
		case d.isJoining[shard]:
		case member != owner && d.freeCounts[owner] > 0 && (isDraining || d.loads[owner] < shares[owner]):
			d.moveShard(shard, owner)
		case isLost, isDraining && d.Servers[owner].IsDead && d.Cell.FindServer(owner).Replaces != member:
			orphans = append(orphans, shard)
		}
	}
	d.spreadShards(orphans)
}

func (d *domain) moveShard(shard int, target kv.ServerID) {
	d.loads[d.members[shard][d.slot]]--
	d.loads[target]++
	d.freeCounts[target]--
	d.members[shard][d.slot] = target
}

// spreadShards gives each target one run of shards, so that the loads become as equal as the memory allows.
func (d *domain) spreadShards(shards []int) {
	counts := map[kv.ServerID]int{}
	for range shards {
		targets := slices.DeleteFunc(slices.Clone(d.targets), func(id kv.ServerID) bool { return counts[id] >= d.freeCounts[id] })
		if len(targets) == 0 {
			break
		}
		counts[slices.MinFunc(targets, func(a, b kv.ServerID) int { return cmp.Compare(d.loads[a]+counts[a], d.loads[b]+counts[b]) })]++
	}
	for _, target := range d.targets {
		for _, shard := range shards[:counts[target]] {
			d.moveShard(shard, target)
		}
		shards = shards[counts[target]:]
	}
}
