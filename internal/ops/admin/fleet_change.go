package admin

import (
	"context"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/controller"
	"github.com/stripedns/stripedns/internal/ops/fleetchange"
)

// PlanFleetChange checks request against the current catalog, and changes nothing.
func (s *Session) PlanFleetChange(ctx context.Context, request fleetchange.Request) (*fleetchange.Plan, error) {
	state, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return fleetchange.NewPlan(state, func() *clusterstatus.Status { return s.GetStatus(ctx) }, request)
}

// ApplyFleetChange applies plan, and waits for the drains that it starts. onProgress receives the number of shards left.
func (s *Session) ApplyFleetChange(ctx context.Context, plan *fleetchange.Plan, onProgress func(int)) error {
	if err := plan.Apply(ctx, s.Catalog); err != nil {
		return err
	}
	for name, isDraining := range plan.Change.CellDrains {
		if isDraining {
			if err := controller.WaitForCellDrain(ctx, s.Catalog, name, onProgress); err != nil {
				return err
			}
			if err := s.waitForCellWitnesses(ctx, name); err != nil {
				return err
			}
		}
	}
	if len(plan.Servers) > 0 && plan.Change.Drains[plan.Servers[0]] {
		if err := controller.WaitForServerDrains(ctx, s.fleet, s.Catalog, plan.Servers, onProgress); err != nil {
			return err
		}
		return s.waitForWitnesses(ctx, plan.Servers)
	}
	if plan.Change.Rename == nil {
		return nil
	}
	return config.EditCluster(s.Path, func(file *config.Cluster) error {
		s.updateDomainNames(file)
		return nil
	})
}

// updateDomainNames gives the processes in file the present names of their failure domains.
func (s *Session) updateDomainNames(file *config.Cluster) {
	state := s.Catalog.GetState()
	for role, node := range file.AllNodes() {
		if server, isFound := state.FindFleetServer(node.ID); isFound && role == config.RoleServer {
			node.FailureDomain = server.DomainName
		} else if slot, isFound := state.FindFailureDomain(node.FailureDomain); isFound && role == config.RoleGateway {
			node.FailureDomain = state.FailureDomains[slot]
		}
	}
}
