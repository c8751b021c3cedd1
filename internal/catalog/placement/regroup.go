package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// Planner remembers the placement that its moves lead to. Regrouping passes through placements with
// uneven shares, from which a new plan would lead elsewhere, so the target is kept until it is
// reached or its inputs change. The zero value has no target.
type Planner struct {
	target          []kv.Group
	servers         []Server
	groupsPerServer int
}

// PlanMoves returns the moves from groups to the target. Its arguments are those of PlanTarget.
func (p *Planner) PlanMoves(servers []Server, groups []kv.Group, groupsPerServer int) []Move {
	if slices.Equal(servers, p.servers) && groupsPerServer == p.groupsPerServer {
		if moves := ListMoves(groups, p.target); len(moves) > 0 {
			return moves
		}
	}
	*p = Planner{PlanTarget(servers, groups, groupsPerServer), slices.Clone(servers), groupsPerServer}
	return ListMoves(groups, p.target)
}

// PlanTarget returns the groups that the shards should move to, indexed like groups.
//
// Rebalance keeps the shares even with the fewest moves, but each such move splits a group, so
// their number drifts up as the fleet changes. While every server is available and none is being
// drained, the target therefore also restores groupsPerServer; 0 disables that. Where the domains
// or the shard count allow no exact solution, it does so only to remove a quarter of the groups.
// It then also keeps each value and its mirrors from lying all in one group.
// The target of a target is itself, but a placement on the way to it may have another.
func PlanTarget(servers []Server, groups []kv.Group, groupsPerServer int) []kv.Group {
	balanced := applyMoves(groups, Rebalance(servers, groups))
	domains, isStable := listStableMembers(servers, groups)
	if !isStable || groupsPerServer == 0 {
		return balanced
	}
	expectedCount, count := getCopysetCount(domains, len(groups)-1, groupsPerServer), CountDistinct(balanced)
	if count == expectedCount {
		return separateCopies(balanced)
	}
	regrouped := assignShards(groups, keepCopysets(domains, groups, expectedCount))
	regrouped = applyMoves(regrouped, Rebalance(servers, regrouped))
	if newCount := CountDistinct(regrouped); newCount == expectedCount || 4*newCount <= 3*count {
		return separateCopies(regrouped)
	}
	return separateCopies(balanced)
}

// CheckRegrouping returns an error if the target would lack groups for groupsPerServer, or have that number only
// with groups that share a quorum. The servers must be available.
func CheckRegrouping(servers []Server, groups []kv.Group, groupsPerServer int) error {
	groups = applyMoves(groups, Rebalance(servers, groups))
	domains, isStable := listStableMembers(servers, groups)
	if !isStable || groupsPerServer == 1 {
		return nil
	}
	copysets := listCopysetsByUse(PlanTarget(servers, groups, groupsPerServer))
	expectedCount := getCopysetCount(domains, MaxShardCount, groupsPerServer)
	if len(copysets) < expectedCount {
		return fmt.Errorf("%d shards cannot be spread evenly over %d groups of these servers", len(groups)-1, expectedCount)
	}
	search := copysetSearch{memberships: map[kv.ServerID][]int{}}
	for _, members := range keepCopysets(domains, groups, expectedCount) {
		if search.hasQuorumOverlap(&members) {
			return fmt.Errorf("two of %d groups would have over %d servers in common", expectedCount, kv.ParityFragments)
		}
		search.add(members)
	}
	return nil
}

// CountDistinct returns the number of different sets of servers among groups.
func CountDistinct(groups []kv.Group) int { return len(listCopysetsByUse(groups)) }

// listStableMembers returns the servers of each domain that may hold shards, and whether all of
// them are available and have room, and no other holds any.
func listStableMembers(servers []Server, groups []kv.Group) (domains [kv.GroupSize][]kv.ServerID, isStable bool) {
	isMember := map[kv.ServerID]bool{}
	for _, server := range servers {
		if server.IsFrozen || server.IsFull {
			return domains, false
		}
		if !server.IsExcluded {
			isMember[server.ID] = true
			domains[server.Domain] = append(domains[server.Domain], server.ID)
		}
	}
	return domains, !slices.ContainsFunc(groups, func(group kv.Group) bool {
		return slices.ContainsFunc(group.Servers[:], func(server kv.ServerID) bool { return !isMember[server] })
	})
}

// listCopysetsByUse returns the distinct copysets, those with the most shards first.
func listCopysetsByUse(groups []kv.Group) (copysets []copyset) {
	shardCounts := map[copyset]int{}
	for _, group := range groups {
		if shardCounts[group.Servers]++; shardCounts[group.Servers] == 1 {
			copysets = append(copysets, group.Servers)
		}
	}
	slices.SortStableFunc(copysets, func(a, b copyset) int { return cmp.Compare(shardCounts[b], shardCounts[a]) })
	return copysets
}

// keepCopysets returns count copysets in which the servers of a domain appear equally often. It
// keeps as much of the most used copysets of groups as that allows.
func keepCopysets(domains [kv.GroupSize][]kv.ServerID, groups []kv.Group, count int) []copyset {
	quotas := map[kv.ServerID]int{}
	for _, members := range domains {
		for position := range count {
			quotas[members[position%len(members)]]++
		}
	}
	search := copysetSearch{random: rand.New(rand.NewPCG(1, 1)), memberships: map[kv.ServerID][]int{}} //nolint:gosec // Reproducible.
	existing := listCopysetsByUse(groups)
	for keptCount := kv.GroupSize; keptCount > 0; keptCount-- {
		existing = slices.DeleteFunc(existing, func(candidate copyset) bool {
			if len(search.copysets) == count || search.hasQuorumOverlap(&candidate) {
				return true
			}
			for slot, server := range candidate {
				if len(search.memberships[server]) >= quotas[server] {
					candidate[slot] = 0
				}
			}
			isKept := kv.GroupSize-countSharedServers(&candidate, &copyset{}) >= keptCount
			if isKept {
				search.add(candidate)
			}
			return isKept
		})
	}
	search.complete(domains, count)
	return search.copysets
}

// assignShards spreads the data shards evenly over copysets, each to one that shares many servers
// with its present group. The catalog shard goes to the closest copyset.
func assignShards(groups []kv.Group, copysets []copyset) []kv.Group {
	capacities := splitShardCount(len(groups)-1, copysets)
	byServer := map[kv.ServerID][]int{}
	for index, members := range copysets {
		for _, server := range members {
			byServer[server] = append(byServer[server], index)
		}
	}
	assigned := make([]kv.Group, len(groups))
	// A shard that shares no server with a copyset that has room takes the first such copyset.
	firstWithRoom := 0
	for sharedCount := kv.GroupSize; sharedCount >= 0; sharedCount-- {
		for shard, group := range groups {
			if assigned[shard] != (kv.Group{}) {
				continue
			}
			for firstWithRoom < len(copysets)-1 && capacities[firstWithRoom] == 0 {
				firstWithRoom++
			}
			candidates := []int{firstWithRoom}
			for _, server := range group.Servers {
				candidates = append(candidates, byServer[server]...)
			}
			isCatalog := kv.ShardID(shard) == kv.CatalogShard
			if position := slices.IndexFunc(candidates, func(index int) bool {
				return (isCatalog || capacities[index] > 0) && countSharedServers(&group.Servers, &copysets[index]) >= sharedCount
			}); position >= 0 {
				assigned[shard] = kv.Group{Epoch: group.Epoch, Servers: copysets[candidates[position]]}
				if !isCatalog {
					capacities[candidates[position]]--
				}
			}
		}
	}
	return assigned
}

// splitShardCount returns the number of shards of each copyset. The remainder of the division goes
// to the copysets whose servers have the least of it, so that few groups have to be split for balance.
func splitShardCount(shardCount int, copysets []copyset) []int {
	counts := slices.Repeat([]int{shardCount / len(copysets)}, len(copysets))
	extraCounts := map[kv.ServerID]int{}
	for remainder, limit := shardCount%len(copysets), 0; remainder > 0; limit++ {
		for index, members := range copysets {
			total := 0
			for _, server := range members {
				total += extraCounts[server]
			}
			if remainder > 0 && total <= limit && counts[index] == shardCount/len(copysets) {
				counts[index]++
				remainder--
				for _, server := range members {
					extraCounts[server]++
				}
			}
		}
	}
	return counts
}
