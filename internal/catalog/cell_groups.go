package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// CellStage is the stage of a CellGroup. It only rises. The values are part of the disk format.
type CellStage uint8

const (
	// CellJoining is activated and filled, while front ends read another generation.
	CellJoining CellStage = iota
	// CellServing is the one that the cell's front ends read. A cell has at most one for each shard.
	CellServing
	// CellLeaving stays active until the front ends have learned of its successor.
	CellLeaving
	// CellRetired is being deactivated, for which three of its members must report.
	CellRetired
)

// String returns the lower-case name of the stage.
func (s CellStage) String() string {
	return [...]string{"joining", "serving", "leaving", "retired"}[min(s, CellRetired)]
}

// CellGroup is one generation in a range of shards. A generation has several ranges if only a part of it changes its stage.
// It stays listed for a shard as long as its members may answer, so the shard's leader ignores one that is not.
type CellGroup struct {
	kv.Group `cbor:"1,keyasint"`
	// First and Last are the bounds of the range, inclusive.
	First kv.ShardID `cbor:"2,keyasint"`
	Last  kv.ShardID `cbor:"3,keyasint"`
	Stage CellStage  `cbor:"4,keyasint"`
	// Since is the version that has set Stage.
	Since kv.CatalogVersion `cbor:"5,keyasint"`
}

// HasShard reports whether shard lies in the range.
func (g CellGroup) HasShard(shard kv.ShardID) bool { return g.First <= shard && shard <= g.Last }

// HasMember reports whether the server id is one of the five.
func (g CellGroup) HasMember(id kv.ServerID) bool { return slices.Contains(g.Servers[:], id) }

// CountShards returns the size of the range.
func (g CellGroup) CountShards() int { return int(g.Last-g.First) + 1 }

// VisitShards yields each shard of the range.
func (g CellGroup) VisitShards(yield func(kv.ShardID) bool) {
	for shard := g.First; shard <= g.Last; shard++ {
		if !yield(shard) {
			return
		}
	}
}

// ListGroups returns the groups at stage, in the order of their shards.
func (c *Cell) ListGroups(stage CellStage) []CellGroup {
	return slices.DeleteFunc(slices.Clone(c.Groups), func(group CellGroup) bool { return group.Stage != stage })
}

// FindGroup returns the group at stage that holds shard, or the zero value.
func (c *Cell) FindGroup(shard kv.ShardID, stage CellStage) (CellGroup, bool) {
	for _, group := range c.Groups {
		if group.Stage == stage && group.HasShard(shard) {
			return group, true
		}
	}
	return CellGroup{}, false
}

// PlanLayout returns the members of each shard while no server has failed. It is indexed by shard. The servers of each domain divide the
// shards into equal ranges, so domains of equal size form disjoint groups. The home groups hold ranges too, so that a leader sends
// to few servers of each cell.
func (c *Cell) PlanLayout(shardCount int) [][kv.GroupSize]kv.ServerID {
	layout := make([][kv.GroupSize]kv.ServerID, shardCount+1)
	for slot, servers := range c.listDomains() {
		for shard := 1; shard <= shardCount && len(servers) > 0; shard++ {
			layout[shard][slot] = servers[(shard-1)*len(servers)/shardCount].ID
		}
	}
	return layout
}

// listDomains returns the servers of each domain that are not draining, in the order of their ranges.
func (c *Cell) listDomains() (domains [kv.GroupSize][]Server) {
	getRank := func(server Server) kv.ServerID { return cmp.Or(server.Rank, server.ID) }
	for _, server := range slices.SortedStableFunc(slices.Values(c.Servers), func(a, b Server) int { return cmp.Compare(getRank(a), getRank(b)) }) {
		if !server.IsDraining {
			domains[server.Domain] = append(domains[server.Domain], server)
		}
	}
	return domains
}

// GroupShards returns a group without a generation for each run of shards with equal members in layout, which is indexed by shard.
// It skips the shards without members.
func GroupShards(layout [][kv.GroupSize]kv.ServerID, stage CellStage) (groups []CellGroup) {
	for index, servers := range layout {
		switch shard := kv.ShardID(index); {
		case servers[0] == 0:
		case len(groups) > 0 && layout[index-1] == servers:
			groups[len(groups)-1].Last = shard
		default:
			groups = append(groups, CellGroup{Group: kv.Group{Servers: servers}, First: shard, Last: shard, Stage: stage})
		}
	}
	return groups
}

// SplitGroups returns groups with no range that lies partly inside the range of bounds.
func SplitGroups(groups []CellGroup, bounds CellGroup) (parts []CellGroup) {
	for _, group := range groups {
		for _, first := range []kv.ShardID{bounds.First, bounds.Last + 1} {
			if group.First < first && first <= group.Last {
				parts = append(parts, group)
				parts[len(parts)-1].Last, group.First = first-1, first
			}
		}
		parts = append(parts, group)
	}
	return parts
}

// setCellGroups gives cell, which must be a copy, the groups. Each without a generation gets a new one.
func (s *State) setCellGroups(cell *Cell, groups []CellGroup) {
	groups = slices.Clone(groups)
	for index := range groups {
		group := &groups[index]
		if group.Epoch == 0 {
			s.MaxGeneration++
			group.Epoch, group.Since = s.MaxGeneration, s.Version
		}
		group.Since = cmp.Or(group.Since, s.Version)
	}
	slices.SortFunc(groups, func(a, b CellGroup) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Epoch, b.Epoch)) })
	cell.Groups, cell.ChangedAt = groups, s.Version
}

func (s *State) validateCellGroups(cell *Cell) error {
	var nextShards [CellRetired + 1]kv.ShardID
	for _, group := range cell.Groups {
		if group.Stage > CellRetired || group.Epoch > s.MaxGeneration || group.First < 1 || group.First > group.Last || int(group.Last) > s.ShardCount {
			return fmt.Errorf("group %+v has an invalid stage, generation or range", group)
		}
		if group.Stage <= CellServing && group.First < nextShards[group.Stage] {
			return fmt.Errorf("shard %d has two %s groups", group.First, group.Stage)
		}
		nextShards[group.Stage] = group.Last + 1
		for slot, id := range group.Servers {
			if server := cell.FindServer(id); server == nil || int(server.Domain) != slot {
				return fmt.Errorf("member %d of generation %d is no server of failure domain %q", id, group.Epoch, cell.FailureDomains[slot])
			}
		}
	}
	return nil
}

// ListCellGroups returns, by shard, the groups that are not retired and of which a server is a member.
func (s *State) ListCellGroups(id kv.ServerID) map[kv.ShardID][]kv.Group {
	groups := map[kv.ShardID][]kv.Group{}
	if cell, _ := s.FindCellServer(id); cell != nil {
		for _, group := range cell.Groups {
			if group.Stage != CellRetired && group.HasMember(id) {
				for shard := range group.VisitShards {
					groups[shard] = append(groups[shard], group.Group)
				}
			}
		}
	}
	return groups
}

// GetCellPlan returns the cell groups of shard, in the order of Cells. It does not allocate. The metadata group has none.
func (s *State) GetCellPlan(shard kv.ShardID) (plan kv.CellPlan) {
	if int(shard) < len(s.cellPlans) {
		plan = s.cellPlans[shard]
	}
	plan.CatalogVersion, plan.MaxGeneration = s.Version, s.MaxGeneration
	return plan
}

// indexCellPlans must follow each change of the groups of Cells, and of CellLeases.
func (s *State) indexCellPlans() {
	if s.cellPlans = nil; len(s.Cells) == 0 {
		return
	}
	s.cellPlans = make([]kv.CellPlan, s.ShardCount+1)
	for index := range s.Cells {
		for _, group := range s.Cells[index].Groups {
			for shard := range group.VisitShards {
				if plan := &s.cellPlans[shard]; group.Stage == CellRetired {
					plan.Retired = append(plan.Retired, group.Group)
				} else {
					plan.Groups = append(plan.Groups, group.Group)
					if s.CellLeases.IsSuspended(group.Servers) {
						plan.Suspended = append(plan.Suspended, group.Epoch)
					}
				}
			}
		}
	}
}

// endCellGroups is the forced deactivation of the matching groups, whose members must be known to answer nothing. The members of a
// serving one are listed again, as a new generation.
func (s *State) endCellGroups(matches func(CellGroup) bool) {
	s.Cells = slices.Clone(s.Cells)
	for index := range s.Cells {
		cell := &s.Cells[index]
		if !slices.ContainsFunc(cell.Groups, matches) {
			continue
		}
		groups := slices.DeleteFunc(slices.Clone(cell.Groups), matches)
		for _, group := range cell.ListGroups(CellServing) {
			if matches(group) {
				group.Epoch = 0
				groups = append(groups, group)
			}
		}
		s.setCellGroups(cell, groups)
	}
	s.indexCellPlans()
}

// RenewCellGenerations retires the cell groups of shards, and lists each serving one again as a new generation. It precedes the recovery
// of those shards, and returns a State that includes the change.
func (o *fleetOperations) RenewCellGenerations(ctx context.Context, shards []kv.ShardID) (*State, error) {
	state, err := o.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	for _, listed := range state.Cells {
		for isDone := false; !isDone; {
			cell := o.GetState().FindCell(listed.Name)
			if cell == nil {
				break
			}
			// A conflict has refreshed the State.
			err := o.SetCellGroups(ctx, cell, renewGroups(cell.Groups, shards))
			if isDone = !errors.Is(err, ErrConflict); isDone && err != nil {
				return nil, err
			}
		}
	}
	return o.GetState(), nil
}

func renewGroups(groups []CellGroup, shards []kv.ShardID) (renewed []CellGroup) {
	for _, group := range splitAtShards(groups, shards) {
		if slices.Contains(shards, group.First) && group.Stage != CellRetired {
			if group.Stage == CellServing {
				renewed = append(renewed, CellGroup{Group: kv.Group{Servers: group.Servers}, First: group.First, Last: group.Last, Stage: CellServing})
			}
			group.Stage, group.Since = CellRetired, 0
		}
		renewed = append(renewed, group)
	}
	return renewed
}

// splitAtShards returns groups with no range that lies partly inside shards.
func splitAtShards(groups []CellGroup, shards []kv.ShardID) []CellGroup {
	shards = slices.Compact(slices.Sorted(slices.Values(shards)))
	for start, end := 0, 1; start < len(shards); end++ {
		if end == len(shards) || shards[end] != shards[end-1]+1 {
			groups, start = SplitGroups(groups, CellGroup{First: shards[start], Last: shards[end-1]}), end
		}
	}
	return groups
}

// endCellGenerations is only read: the recovery of the release of kv.Format4 has logged it.
type endCellGenerations struct{ Shards []kv.ShardID }

func (c *endCellGenerations) apply(state *State) error {
	state.Cells = slices.Clone(state.Cells)
	for index := range state.Cells {
		state.Cells[index].Groups = splitAtShards(state.Cells[index].Groups, c.Shards)
	}
	state.endCellGroups(func(group CellGroup) bool { return slices.Contains(c.Shards, group.First) })
	return nil
}
