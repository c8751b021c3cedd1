package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
)

// GetLeasePlan returns the generations of the cells with leases, and their revocations.
func (s *State) GetLeasePlan() celllease.Plan {
	plan := celllease.Plan{CatalogVersion: s.Version, State: s.CellLeases, MaxGeneration: s.MaxGeneration, Metadata: s.Groups[kv.CatalogShard].Servers}
	for index := range s.Cells {
		if cell := &s.Cells[index]; !cell.HasNoLeases {
			plan.Groups = append(plan.Groups, cell.listLeasedGroups(index)...)
		}
	}
	for _, server := range s.Servers {
		plan.Core = append(plan.Core, server.ID)
	}
	return plan
}

// listLeasedGroups returns each generation once, although it may have several ranges.
func (c *Cell) listLeasedGroups(cellIndex int) (groups []celllease.Group) {
	for _, group := range c.Groups {
		index := slices.IndexFunc(groups, func(listed celllease.Group) bool { return listed.Epoch == group.Epoch })
		if index < 0 {
			index, groups = len(groups), append(groups, celllease.Group{Group: group.Group, Cell: cellIndex})
		}
		isDraining := c.IsDraining || slices.ContainsFunc(group.Servers[:], func(id kv.ServerID) bool { return c.FindServer(id).IsDraining })
		groups[index].MayWitness = groups[index].MayWitness || group.Stage == CellServing && !isDraining
	}
	return groups
}

// ReadLeasePlan is GetLeasePlan after a Refresh.
func (l *commandLog) ReadLeasePlan(ctx context.Context) (celllease.Plan, error) {
	state, err := l.Refresh(ctx)
	if err != nil {
		return celllease.Plan{}, err
	}
	return state.GetLeasePlan(), nil
}

// FetchVersion is WaitForVersion for a caller that follows the cache.
func (l *commandLog) FetchVersion(ctx context.Context, version kv.CatalogVersion) error {
	_, err := l.WaitForVersion(ctx, version)
	return err
}

// ChangeLeases records a decision of the revoker. It publishes nothing, because a publication waits for the cells.
func (o *fleetOperations) ChangeLeases(ctx context.Context, change *celllease.Change) error {
	_, _, err := o.submit(ctx, &changeLeases{Change: *change})
	return err
}

type changeLeases struct{ Change celllease.Change }

func (c *changeLeases) apply(state *State) error {
	plan := state.GetLeasePlan()
	plan.CatalogVersion = state.Version - 1
	change := c.Change
	if state.GetFormat() < kv.Format5 {
		// A process of kv.Format4 ignores the field.
		change.RefuseSet = 0
	}
	next, ended := plan.Apply(&change)
	if next.Version == plan.Version {
		return errUnchanged
	}
	state.CellLeases = next
	state.endCellGroups(func(group CellGroup) bool { return slices.Contains(ended, group.Epoch) })
	return nil
}

// DeclareStopped records the operator's statement that servers have stopped and stay off, so that they count as refusing every lease.
// They may have been removed. It needs kv.Format5 if one of them is a witness.
func (o *fleetOperations) DeclareStopped(ctx context.Context, servers []kv.ServerID) error {
	_, _, err := o.submit(ctx, &declareStopped{Servers: servers})
	return err
}

type declareStopped struct{ Servers []kv.ServerID }

func (c *declareStopped) apply(state *State) error {
	if !slices.ContainsFunc(c.Servers, state.CellLeases.IsWitness) {
		return errUnchanged
	}
	if state.GetFormat() < kv.Format5 {
		return kv.ErrUpgradeRequired
	}
	state.recordStoppedWitnesses(c.Servers...)
	return nil
}

// recordStoppedWitnesses takes the operator's statement that the servers stay off.
func (s *State) recordStoppedWitnesses(servers ...kv.ServerID) {
	s.CellLeases = s.CellLeases.AddStopped(servers)
}

// checkNoWitness keeps a server in the catalog until the revoker has retired its witness sets.
func (s *State) checkNoWitness(id kv.ServerID) error {
	if s.CellLeases.IsWitness(id) {
		return fmt.Errorf("server %d is still a witness of leases: %w", id, ErrConflict)
	}
	return nil
}
