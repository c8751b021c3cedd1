package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/fleetchange"
)

// missingWitnessTimeout is the wait for a witness set that lacks its majority. It exceeds the restart of a server.
const missingWitnessTimeout = 15 * time.Second

// waitForWitnesses returns once no revocation needs the drained servers ids, so that they can be stopped together.
// It fails if their witness sets cannot end without the operator.
func (s *Session) waitForWitnesses(ctx context.Context, ids []kv.ServerID) error {
	for deadline := time.Now().Add(missingWitnessTimeout); ; {
		state, err := s.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		witnesses := slices.DeleteFunc(slices.Clone(ids), func(id kv.ServerID) bool { return !state.CellLeases.IsWitness(id) })
		if len(witnesses) == 0 {
			return nil
		}
		problem := fleetchange.FormatServers(witnesses) + ": drained, but still needed as witnesses of leases"
		if time.Now().After(deadline) {
			if status := s.GetStatus(ctx); len(status.MissingWitnesses) > 0 {
				return fmt.Errorf("%s, because a set of witnesses lacks its majority: %s", problem, status.AdviseOnMissingWitnesses())
			}
			deadline = time.Now().Add(missingWitnessTimeout)
		}
		if err := timeutil.Sleep(ctx, removalRetryInterval); err != nil {
			return fmt.Errorf("%s: %w", problem, err)
		}
	}
}

// waitForCellWitnesses is waitForWitnesses for the servers of a cell. It does nothing unless that is draining.
func (s *Session) waitForCellWitnesses(ctx context.Context, name string) error {
	if cell := s.Catalog.GetState().FindCell(name); cell != nil && cell.IsDraining {
		return s.waitForWitnesses(ctx, listServerIDs(cell.Servers))
	}
	return nil
}

// declareStopped records the operator's statement that the servers ids, which may have been removed, have stopped and stay off.
// It refuses if one of them replies.
func (s *Session) declareStopped(ctx context.Context, ids []kv.ServerID) error {
	status := s.GetStatus(ctx)
	if index := slices.IndexFunc(ids, status.IsReachable); index >= 0 {
		return fmt.Errorf("nothing was changed: server %d runs, and could grant leases; stop it, or omit --stopped", ids[index])
	}
	if err := s.Catalog.DeclareStopped(ctx, ids); err != nil {
		return fmt.Errorf("record %s as stopped: %w", fleetchange.FormatServers(ids), err)
	}
	return nil
}
