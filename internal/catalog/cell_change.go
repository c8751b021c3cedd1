package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// AddCellServers creates a cell from a name, failure domains, settings and servers, or adds the servers to the cell of that name.
// Their IDs must exceed State.MaxServerID; otherwise the result is ErrConflict. A server that one of them replaces starts draining.
func (o *fleetOperations) AddCellServers(ctx context.Context, cell Cell) error {
	if err := o.GetState().CheckAllowsCells(); err != nil {
		return err
	}
	return o.announce(ctx, &addCellServers{Cell: cell})
}

// CheckAllowsCells returns an error if the cluster cannot get a cell.
func (s *State) CheckAllowsCells() error {
	if s.GetFormat() < kv.Format4 {
		return kv.ErrUpgradeRequired
	}
	for served := range s.VisitZones {
		if s.IsNarrowZone(served.ID) {
			return fmt.Errorf("zone %s is narrow, so a cell would hold it in one group; first grow the core, which widens it: %w", served.Name, ErrInvalid)
		}
	}
	return nil
}

// SetCellDraining starts or cancels the retirement of every group of a cell.
func (o *fleetOperations) SetCellDraining(ctx context.Context, name string, isDraining bool) error {
	return o.announce(ctx, &setCellDraining{Name: name, IsDraining: isDraining})
}

// SetCellGroups replaces the groups of base. It returns ErrConflict if the cell has changed since. A group without an Epoch gets a new
// generation, and one without Since gets the command's version. The caller may omit only groups whose deactivation has committed.
func (o *fleetOperations) SetCellGroups(ctx context.Context, base *Cell, groups []CellGroup) error {
	_, _, err := o.submit(ctx, &setCellGroups{Name: base.Name, ChangedAt: base.ChangedAt, Groups: groups})
	return err
}

// RemoveCell removes a drained cell, and starts a rotation of the datagram secret. It returns ErrConflict while the cell is needed.
// With isStopped the operator states that its servers have stopped and stay off, and it need not be drained.
func (o *fleetOperations) RemoveCell(ctx context.Context, name string, isStopped bool) error {
	return o.announce(ctx, &removeCell{Name: name, IsStopped: isStopped, Now: o.getDeadline(0)})
}

// editCell applies edit to a copy of the cell with this name. edit must not modify the cell's slices.
func (s *State) editCell(name string, edit func(*Cell) error) error {
	s.Cells = slices.Clone(s.Cells)
	cell := s.FindCell(name)
	if cell == nil {
		return fmt.Errorf("cell %q %w", name, ErrNotFound)
	}
	if err := edit(cell); err != nil {
		return err
	}
	if err := s.validateCell(cell); err != nil {
		return fmt.Errorf("cell %q: %w: %w", name, err, ErrInvalid)
	}
	cell.ChangedAt = s.Version
	s.indexCellPlans()
	return nil
}

type addCellServers struct{ Cell Cell }

func (c *addCellServers) apply(state *State) error {
	for _, server := range c.Cell.Servers {
		if err := state.checkNewServer(server); err != nil {
			return err
		}
	}
	if state.FirstWideZone == noWideZone {
		state.FirstWideZone = kv.ZoneID(state.Version)
	}
	return cmp.Or(state.addCellServers(c.Cell), state.checkLabels())
}

func (s *State) addCellServers(added Cell) error {
	isNew := s.FindCell(added.Name) == nil
	if isNew {
		s.Cells = append(slices.Clip(s.Cells), added)
		s.Cells[len(s.Cells)-1].Servers = nil
	}
	return s.editCell(added.Name, func(cell *Cell) error {
		if added.FailureDomains != cell.FailureDomains {
			return fmt.Errorf("cell %q has the failure domains %q, and not %q: %w", cell.Name, cell.FailureDomains, added.FailureDomains, ErrConflict)
		}
		cell.Servers = slices.Clone(cell.Servers)
		for _, server := range slices.SortedFunc(slices.Values(added.Servers), compareServers) {
			if err := cell.addServer(server); err != nil {
				return fmt.Errorf("cell %q: %w", cell.Name, err)
			}
			s.MaxServerID = max(s.MaxServerID, server.ID)
		}
		if isNew {
			s.setCellGroups(cell, GroupShards(cell.PlanLayout(s.ShardCount), CellServing))
		}
		return nil
	})
}

func (c *Cell) addServer(server Server) error {
	if err := server.validate(); err != nil {
		return err
	}
	if server.Replaces != 0 {
		replaced := c.FindServer(server.Replaces)
		if replaced == nil || replaced.Domain != server.Domain {
			return fmt.Errorf("server %d in failure domain %q %w", server.Replaces, c.FailureDomains[server.Domain], ErrNotFound)
		}
		replaced.IsDraining, server.Rank = true, cmp.Or(replaced.Rank, replaced.ID)
	}
	c.Servers = append(c.Servers, server)
	return nil
}

type setCellDraining struct {
	Name       string
	IsDraining bool
}

func (c *setCellDraining) apply(state *State) error {
	return state.editCell(c.Name, func(cell *Cell) error {
		if cell.IsDraining == c.IsDraining {
			return errUnchanged
		}
		cell.IsDraining = c.IsDraining
		return nil
	})
}

type setCellGroups struct {
	Name      string
	ChangedAt kv.CatalogVersion
	Groups    []CellGroup
}

func (c *setCellGroups) apply(state *State) error {
	return state.editCell(c.Name, func(cell *Cell) error {
		if cell.ChangedAt != c.ChangedAt {
			return fmt.Errorf("the plan for version %d of cell %q %w", c.ChangedAt, c.Name, ErrConflict)
		}
		if err := checkSuccessors(cell.Groups, c.Groups); err != nil {
			return fmt.Errorf("cell %q: %w: %w", c.Name, err, ErrInvalid)
		}
		state.setCellGroups(cell, c.Groups)
		return nil
	})
}

// checkSuccessors refuses a change that would list a generation again, or end one that is not retired.
func checkSuccessors(previous, next []CellGroup) error {
	type key struct {
		group kv.Group
		shard kv.ShardID
	}
	stages := map[key]CellStage{}
	for _, group := range previous {
		for shard := range group.VisitShards {
			stages[key{group.Group, shard}] = group.Stage
		}
	}
	for _, group := range next {
		for shard := range group.VisitShards {
			if stage, isListed := stages[key{group.Group, shard}]; group.Epoch != 0 && (!isListed || group.Stage < stage) {
				return fmt.Errorf("generation %d cannot become %s in shard %d", group.Epoch, group.Stage, shard)
			}
			delete(stages, key{group.Group, shard})
		}
	}
	for _, stage := range stages {
		if stage != CellRetired {
			return errors.New("a group is omitted before it is retired")
		}
	}
	return nil
}

type removeCell struct {
	Name      string
	IsStopped bool
	Now       UnixMilli
}

func (c *removeCell) apply(state *State) error {
	cell := state.FindCell(c.Name)
	if cell == nil {
		return fmt.Errorf("cell %q %w", c.Name, ErrNotFound)
	}
	if !c.IsStopped && (!cell.IsDraining || len(cell.Groups) > 0) {
		return fmt.Errorf("cell %q is not drained (it has %d groups): %w", c.Name, len(cell.Groups), ErrConflict)
	}
	for _, server := range cell.Servers {
		if c.IsStopped {
			state.recordStoppedWitnesses(server.ID)
		} else if err := state.checkNoWitness(server.ID); err != nil {
			return err
		}
	}
	state.Cells = slices.DeleteFunc(slices.Clone(state.Cells), func(other Cell) bool { return other.Name == c.Name })
	state.indexCellPlans()
	state.Datagram.startRotation(c.Now)
	return nil
}

// setCellServerDraining is setDraining for a server of the cell with this name.
func (s *State) setCellServerDraining(name string, id kv.ServerID, isDraining bool) error {
	return s.editCell(name, func(cell *Cell) error {
		cell.Servers = slices.Clone(cell.Servers)
		server := cell.FindServer(id)
		if server.IsDraining == isDraining {
			return errUnchanged
		}
		if server.IsDraining = isDraining; len(cell.listDomains()[server.Domain]) == 0 {
			return fmt.Errorf("server %d is the last one in failure domain %q of cell %q; add or replace a server first: %w",
				id, cell.FailureDomains[server.Domain], name, ErrInvalid)
		}
		return nil
	})
}

// removeCellServer is removeServer for a server of the cell with this name.
func (s *State) removeCellServer(name string, id kv.ServerID, now UnixMilli) error {
	return s.editCell(name, func(cell *Cell) error {
		if shardCount := cell.CountShards(id); !cell.FindServer(id).IsDraining || shardCount > 0 {
			return fmt.Errorf("server %d is not drained (it holds %d shards): %w", id, shardCount, ErrInvalid)
		}
		if err := s.checkNoWitness(id); err != nil {
			return err
		}
		cell.Servers = slices.DeleteFunc(slices.Clone(cell.Servers), func(other Server) bool { return other.ID == id })
		s.Datagram.startRotation(now)
		return nil
	})
}

// CountShards counts the shards with a group of any stage that includes the server id.
func (c *Cell) CountShards(id kv.ServerID) int {
	shards := map[kv.ShardID]bool{}
	for _, group := range c.Groups {
		if group.HasMember(id) {
			for shard := range group.VisitShards {
				shards[shard] = true
			}
		}
	}
	return len(shards)
}
