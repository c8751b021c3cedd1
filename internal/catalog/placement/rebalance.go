package placement

import (
	"math"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// Move hands one slot of a shard to another server of the same failure domain.
type Move struct {
	Shard    kv.ShardID
	Slot     kv.Slot
	From, To kv.ServerID
}

// Rebalance returns the fewest moves that empty the excluded servers, and those missing from
// servers, and leave the others of each domain within one data shard of each other. Among equally
// short plans it prefers those that keep groups intact and overlap little. A domain without an
// eligible server gets no moves. groups is indexed by ShardID and is not modified.
func Rebalance(servers []Server, groups []kv.Group) []Move {
	plan := rebalancePlan{groups: slices.Clone(groups), shards: map[kv.ServerID][]kv.ShardID{}}
	for shard, group := range groups {
		for _, server := range group.Servers {
			plan.shards[server] = append(plan.shards[server], kv.ShardID(shard))
		}
	}
	for slot := range kv.Slot(kv.GroupSize) {
		plan.slot, plan.eligible = slot, nil
		isKept := map[kv.ServerID]bool{}
		for _, server := range servers {
			if server.Domain == slot && !server.IsExcluded {
				isKept[server.ID] = true
				if !server.IsFrozen {
					plan.eligible = append(plan.eligible, server)
				}
			}
		}
		if slices.ContainsFunc(plan.eligible, func(server Server) bool { return !server.IsFull }) {
			plan.drainServers(isKept)
			plan.equalize()
		}
	}
	return ListMoves(groups, plan.groups)
}

type rebalancePlan struct {
	groups []kv.Group
	// shards maps a server to its shards in groups.
	shards map[kv.ServerID][]kv.ShardID
	// slot is the domain being planned, and eligible its servers that may give, and receive unless they are full.
	slot     kv.Slot
	eligible []Server
}

// drainServers moves every slot whose server is not kept to its replacement or a least loaded server.
func (p *rebalancePlan) drainServers(isKept map[kv.ServerID]bool) {
	for index := range p.groups {
		shard, server := kv.ShardID(index), p.groups[index].Servers[p.slot]
		if isKept[server] {
			continue
		}
		if replacement := slices.IndexFunc(p.eligible, func(other Server) bool { return other.Replaces == server && !other.IsFull }); replacement >= 0 {
			p.reassign(shard, p.eligible[replacement].ID)
			continue
		}
		least, _ := p.listExtremes()
		p.reassign(p.chooseMove([]kv.ShardID{shard}, least))
	}
}

// equalize moves slots from the most to the least loaded servers.
func (p *rebalancePlan) equalize() {
	for {
		least, most := p.listExtremes()
		if p.getLoad(most[0])-p.getLoad(least[0]) <= 1 {
			return
		}
		candidates := slices.DeleteFunc(slices.Clone(p.shards[most[0]]), func(shard kv.ShardID) bool { return shard == kv.CatalogShard })
		p.reassign(p.chooseMove(candidates, least))
	}
}

func (p *rebalancePlan) getLoad(server kv.ServerID) int {
	if p.groups[kv.CatalogShard].Servers[p.slot] == server {
		return len(p.shards[server]) - 1
	}
	return len(p.shards[server])
}

func (p *rebalancePlan) listExtremes() (least, most []kv.ServerID) {
	minLoad, maxLoad := math.MaxInt, -1
	for _, server := range p.eligible {
		load := p.getLoad(server.ID)
		if load < minLoad && !server.IsFull {
			minLoad, least = load, least[:0]
		}
		if load > maxLoad {
			maxLoad, most = load, most[:0]
		}
		if load == minLoad && !server.IsFull {
			least = append(least, server.ID)
		}
		if load == maxLoad {
			most = append(most, server.ID)
		}
	}
	return least, most
}

// chooseMove returns the pair whose new group overlaps least with the receiver's groups.
func (p *rebalancePlan) chooseMove(shards []kv.ShardID, receivers []kv.ServerID) (bestShard kv.ShardID, bestReceiver kv.ServerID) {
	bestCost := math.MaxInt
	for _, shard := range shards {
		for _, receiver := range receivers {
			if cost := p.getMoveCost(shard, receiver); cost < bestCost {
				bestCost, bestShard, bestReceiver = cost, shard, receiver
			}
		}
	}
	return bestShard, bestReceiver
}

func (p *rebalancePlan) getMoveCost(shard kv.ShardID, receiver kv.ServerID) (cost int) {
	moved := p.groups[shard].Servers
	moved[p.slot] = receiver
	for _, other := range p.shards[receiver] {
		sharedCount := countSharedServers(&moved, &p.groups[other].Servers)
		if sharedCount == kv.GroupSize {
			return -1 // The move adds no distinct group.
		}
		cost += getOverlapCost(sharedCount)
	}
	return cost
}

func (p *rebalancePlan) reassign(shard kv.ShardID, receiver kv.ServerID) {
	server := &p.groups[shard].Servers[p.slot]
	p.shards[*server] = slices.DeleteFunc(p.shards[*server], func(held kv.ShardID) bool { return held == shard })
	p.shards[receiver] = append(p.shards[receiver], shard)
	*server = receiver
}

// ListMoves returns the moves that turn original into target.
func ListMoves(original, target []kv.Group) (moves []Move) {
	for shard, group := range target {
		for slot, server := range group.Servers {
			if from := original[shard].Servers[slot]; from != server {
				moves = append(moves, Move{Shard: kv.ShardID(shard), Slot: kv.Slot(slot), From: from, To: server})
			}
		}
	}
	return moves
}

func applyMoves(groups []kv.Group, moves []Move) []kv.Group {
	groups = slices.Clone(groups)
	for _, move := range moves {
		groups[move.Shard].Servers[move.Slot] = move.To
	}
	return groups
}
