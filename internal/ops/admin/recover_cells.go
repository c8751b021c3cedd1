package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// A recovery drops log entries that a cell serves. A member of the shard's cell groups answers from the former log until it hears
// from the recovered shard, and nobody can tell a stopped member from one that is cut off. The recovery therefore retires the generations,
// and the shard starts with their deactivation, which waits for three members of each, for its revocation, or for `cell remove --stopped`.

const (
	// confirmationTimeout bounds the wait for the servers of the core to fetch the new generations.
	confirmationTimeout = 2 * time.Second
	// silentCellTimeout bounds the steps after a recovery that wait for a cell which does not reply. It exceeds a revocation.
	silentCellTimeout = 15 * time.Second
)

const silentCellAdvice = "The cells %v do not reply, and may still serve the records from before the recovery. The recovered shards accept\n" +
	"no change until each of them replies, is revoked, or is removed with `stripedns cell remove --stopped`.\n"

// listDataShards returns the data shards that the plan recovers.
func (p RecoveryPlan) listDataShards() (shards []kv.ShardID) {
	for _, group := range p.groups {
		if group.Shard != kv.CatalogShard {
			shards = append(shards, group.Shard)
		}
	}
	return shards
}

// ListCellServers returns the sorted IDs of the cell servers that hold the shards of plan.
func (s *Session) ListCellServers(plan RecoveryPlan) (servers []kv.ServerID) {
	for _, shard := range plan.listDataShards() {
		cells := s.Catalog.GetState().GetCellPlan(shard)
		for _, group := range slices.Concat(cells.Groups, cells.Retired) {
			servers = append(servers, group.Servers[:]...)
		}
	}
	slices.Sort(servers)
	return slices.Compact(servers)
}

// listSilentCells returns the names of the cells with a retired group in the shards of plan, of which no quorum replies.
func (s *Session) listSilentCells(ctx context.Context, plan RecoveryPlan) (names []string) {
	state, shards := s.Catalog.GetState(), plan.listDataShards()
	status := clusterstatus.Status{Cells: clusterstatus.DescribeCells(ctx, s.fleet, state)}
	isSilent := func(group catalog.CellGroup) bool {
		return slices.ContainsFunc(shards, group.HasShard) && len(slices.DeleteFunc(group.Servers[:], status.IsReachable)) > kv.ParityFragments
	}
	for index := range state.Cells {
		if cell := &state.Cells[index]; slices.ContainsFunc(cell.ListGroups(catalog.CellRetired), isSilent) {
			names = append(names, cell.Name)
		}
	}
	return names
}

// renewCellGenerations retires the generations of the data shards of plan, and lists them in its groups. It follows the recovery of the
// metadata group, so that an interruption leaves no recovered shard with generations that the catalog still takes to be current.
func (s *Session) renewCellGenerations(ctx context.Context, plan RecoveryPlan) error {
	var state *catalog.State
	err := retryWithoutQuorum(ctx, func() (err error) {
		if plan.needsReseed {
			_, err = s.Catalog.RestartLog(ctx, plan.gone)
		}
		if err == nil {
			state, err = s.Catalog.RenewCellGenerations(ctx, plan.listDataShards())
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("retire the generations of the cell groups: %w", err)
	}
	for _, group := range plan.groups {
		group.Cells = cellfeed.State{CatalogVersion: state.Version, Groups: state.GetCellPlan(group.Shard).Retired}
	}
	// A publication would wait for the lost shards. A server that misses this call learns the version from the next one.
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, server := range state.Servers {
		calls.Go(func() error {
			_, err := kvclient.Call(ctx, s.Routes, server.ID, storagerpc.ConfirmVersion, state.Version)
			return err
		})
	}
	_ = calls.Wait()
	return nil
}
