// Package cellplan decides the next change of a cell's groups. It performs no I/O, and no decision of it affects safety.
//
// A change takes four steps. The new five are listed as joining, and filled. They become the serving group, and the old five are leaving.
// Once the cell's servers know that, the old five are retired. They are omitted when their deactivation has committed.
package cellplan

import (
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// Server is what is known of a server of the cell. The zero value is one that has not replied, and is not yet dead.
type Server struct {
	Health
	// CatalogVersion, FreeShardCount and Serves are valid if IsResponsive.
	CatalogVersion kv.CatalogVersion
	// FreeShardCount is the number of further shards that fit in its memory.
	FreeShardCount int
	// Serves reports whether it answers the reads of a generation in a shard.
	Serves func(kv.Generation, kv.ShardID) bool
}

// Input describes a cell.
type Input struct {
	Cell       *catalog.Cell
	ShardCount int
	Servers    map[kv.ServerID]Server
	// IsDeactivated reports whether each shard of a retired group has applied a plan of its Since or later, and lacks its generation.
	IsDeactivated func(catalog.CellGroup) bool
}

// Plan returns the next groups of the cell, for catalog.Catalog.SetCellGroups. They equal the present ones if nothing is to be done.
func Plan(input Input) []catalog.CellGroup {
	groups := slices.DeleteFunc(slices.Clone(input.Cell.Groups), func(group catalog.CellGroup) bool {
		return group.Stage == catalog.CellRetired && input.IsDeactivated(group)
	})
	var filled []catalog.CellGroup
	for index, group := range groups {
		switch {
		case group.Stage == catalog.CellLeaving && input.isKnown(group.Since), group.Stage == catalog.CellJoining && input.isAbandoned(group):
			setStage(&groups[index], catalog.CellRetired)
		case group.Stage == catalog.CellServing && input.Cell.IsDraining:
			setStage(&groups[index], catalog.CellLeaving)
		case group.Stage == catalog.CellJoining && input.isFilled(group):
			filled = append(filled, group)
		}
	}
	for _, successor := range filled {
		groups = catalog.SplitGroups(groups, successor)
		for index, group := range groups {
			if group.Stage <= catalog.CellServing && successor.HasShard(group.First) {
				setStage(&groups[index], group.Stage+1)
			}
		}
	}
	if input.Cell.IsDraining {
		return groups
	}
	return append(groups, input.planGroups(groups)...)
}

func setStage(group *catalog.CellGroup, stage catalog.CellStage) { group.Stage, group.Since = stage, 0 }

// isKnown reports whether every responsive server has the catalog of version.
func (i *Input) isKnown(version kv.CatalogVersion) bool {
	for _, server := range i.Servers {
		if server.IsResponsive && server.CatalogVersion < version {
			return false
		}
	}
	return true
}

// isNewMember reports whether the member in slot of a joining group is missing from the serving group of one of its shards.
func (i *Input) isNewMember(joining catalog.CellGroup, slot int) bool {
	return slices.ContainsFunc(i.Cell.Groups, func(group catalog.CellGroup) bool {
		return group.Stage == catalog.CellServing && group.First <= joining.Last && joining.First <= group.Last && group.Servers[slot] != joining.Servers[slot]
	})
}

// isAbandoned reports whether a joining group is no longer useful, or cannot be filled.
func (i *Input) isAbandoned(joining catalog.CellGroup) bool {
	deadCount := 0
	for slot, id := range joining.Servers {
		if i.Servers[id].IsDead {
			if deadCount++; i.isNewMember(joining, slot) {
				return true
			}
		}
	}
	return deadCount > kv.ParityFragments || i.Cell.IsDraining
}

// isFilled reports whether a quorum of a joining group serves it, including every member that is new or responsive.
func (i *Input) isFilled(joining catalog.CellGroup) bool {
	servingCount := 0
	for slot, id := range joining.Servers {
		server := i.Servers[id]
		if !server.IsResponsive && !i.isNewMember(joining, slot) {
			continue
		}
		for shard := range joining.VisitShards {
			if !server.IsResponsive || !server.Serves(joining.Epoch, shard) {
				return false
			}
		}
		servingCount++
	}
	return servingCount >= kv.Quorum
}

// planGroups returns the new groups: a joining one for each range whose members should change, and a serving one for each that has none.
func (i *Input) planGroups(groups []catalog.CellGroup) (added []catalog.CellGroup) {
	planned := i.Cell.PlanLayout(i.ShardCount)
	missing, members, isJoining := slices.Clone(planned), make([][kv.GroupSize]kv.ServerID, len(planned)), make([]bool, len(planned))
	for _, stage := range []catalog.CellStage{catalog.CellServing, catalog.CellJoining} {
		for _, group := range groups {
			for shard := group.First; shard <= group.Last && group.Stage == stage; shard++ {
				missing[shard], members[shard], isJoining[shard] = [kv.GroupSize]kv.ServerID{}, group.Servers, stage == catalog.CellJoining
			}
		}
	}
	if added = catalog.GroupShards(missing, catalog.CellServing); len(added) > 0 {
		return added
	}
	for slot := range kv.Slot(kv.GroupSize) {
		i.newDomain(slot, members, isJoining).assignShards(planned)
	}
	for shard := range members {
		if isJoining[shard] {
			members[shard] = [kv.GroupSize]kv.ServerID{}
		}
	}
	// Adjacent generations with equal members are replaced by one, which copies nothing.
	return slices.DeleteFunc(catalog.GroupShards(members, catalog.CellJoining), func(joining catalog.CellGroup) bool {
		return i.countResponsive(joining) < kv.Quorum || slices.ContainsFunc(groups, func(group catalog.CellGroup) bool {
			return group.Stage == catalog.CellServing && group.Servers == joining.Servers && group.HasShard(joining.First) && group.HasShard(joining.Last)
		})
	})
}

func (i *Input) countResponsive(group catalog.CellGroup) (count int) {
	for _, id := range group.Servers {
		if i.Servers[id].IsResponsive {
			count++
		}
	}
	return count
}
