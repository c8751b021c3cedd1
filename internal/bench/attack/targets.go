package attack

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/kv"
)

// hotNameCount is the number of popular names whose members are candidates.
const hotNameCount = 10

// placement describes the core or one cell, for the choice of targets.
type placement struct {
	// The servers have consecutive IDs, which follow precedingCount others.
	precedingCount, serverCount int
	// groups is indexed by shard.
	groups [][kv.GroupSize]kv.ServerID
	// hotShards holds the shards of the most popular names, in order.
	hotShards []kv.ShardID
	// leadCounts is the number of shards that each server leads.
	leadCounts map[kv.ServerID]int
}

// getDomain returns the failure domain of a server of devcluster.
func getDomain(id kv.ServerID) int { return int(id-1) % kv.GroupSize }

// isTargetCell reports whether the cell at index has targets in round. Both count from 0.
func isTargetCell(options *Options, index, round int) bool {
	return len(options.TargetCells) == 0 || slices.ContainsFunc(options.TargetCells, func(number int) bool {
		return (number-1+round*len(options.TargetCells))%options.Cluster.CellCount == index
	})
}

// chooseTargets returns the targets among the servers of p in one round, which counts from 0.
func chooseTargets(options *Options, p placement, round int) (targets []kv.ServerID) {
	random := rand.New(rand.NewPCG(options.Seed, uint64(round)))
	switch options.Targets {
	case Domains:
		// Each round shifts the domains by their number, so consecutive pairs are disjoint.
		for index := range p.serverCount {
			id := kv.ServerID(p.precedingCount + index + 1)
			if slices.ContainsFunc(options.Domains, func(domain int) bool {
				return (domain+round*len(options.Domains))%kv.GroupSize == getDomain(id)
			}) {
				targets = append(targets, id)
			}
		}
	case Random, Scattered:
		for _, index := range random.Perm(p.serverCount)[:int(math.Ceil(options.RandomPercent*float64(p.serverCount)/100))] {
			targets = append(targets, kv.ServerID(p.precedingCount+index+1))
		}
	case Holders:
		var candidates []kv.ServerID
		for _, shard := range p.hotShards {
			for _, slot := range random.Perm(kv.GroupSize) {
				candidates = append(candidates, p.groups[shard][slot])
			}
		}
		if options.GroupLimit == kv.GroupSize {
			candidates = candidates[:kv.GroupSize]
		}
		targets = p.limitPerGroup(candidates, options.GroupLimit)
	case Leaders:
		targets = p.limitPerGroup(slices.SortedFunc(maps.Keys(p.leadCounts), func(a, b kv.ServerID) int {
			return cmp.Or(cmp.Compare(p.leadCounts[b], p.leadCounts[a]), cmp.Compare(a, b))
		}), options.GroupLimit)
	}
	slices.Sort(targets)
	return targets
}

// limitPerGroup takes candidates in order, except those that would exceed limit in some group.
func (p placement) limitPerGroup(candidates []kv.ServerID, limit int) (targets []kv.ServerID) {
	for _, id := range candidates {
		if !slices.Contains(targets, id) && !slices.ContainsFunc(p.groups, func(group [kv.GroupSize]kv.ServerID) bool {
			return slices.Contains(group[:], id) && report.CountMembers(group, targets) >= limit
		}) {
			targets = append(targets, id)
		}
	}
	return targets
}
