package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// A recovery applies log entries that no cell has seen, and drops others that a cell serves. A member of the shard's cell groups
// that ran through it would answer from the old history. Those servers must therefore be stopped, and start empty.

// confirmationTimeout bounds the wait for the servers of the core to fetch the new generations.
const confirmationTimeout = 2 * time.Second

// listDataShards returns the data shards that the plan recovers.
func (p RecoveryPlan) listDataShards() (shards []kv.ShardID) {
	for _, group := range p.groups {
		if group.Shard != kv.CatalogShard {
			shards = append(shards, group.Shard)
		}
	}
	return shards
}

// ListCellServers returns the sorted IDs of the cell servers that must be stopped during the recovery of plan.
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

// CheckCellsStopped returns an error that names each of ListCellServers that answers. One that is silent may still run.
func (s *Session) CheckCellsStopped(ctx context.Context, plan RecoveryPlan) error {
	affected := s.ListCellServers(plan)
	if len(affected) == 0 {
		return nil
	}
	var running []string
	for _, cell := range clusterstatus.DescribeCells(ctx, s.fleet, s.Catalog.GetState()) {
		var ids []kv.ServerID
		for _, server := range cell.Servers {
			if server.State != clusterstatus.ServerUnreachable && slices.Contains(affected, server.ID) {
				ids = append(ids, server.ID)
			}
		}
		if len(ids) > 0 {
			running = append(running, fmt.Sprintf("servers %v of cell %s", ids, cell.Name))
		}
	}
	if len(running) > 0 {
		return fmt.Errorf("nothing was changed: these servers hold the shards in a cell, and would answer from before the recovery; stop them first: %s",
			strings.Join(running, ", "))
	}
	return nil
}

// endCellGenerations lets the recovered shards commit without the stopped cell groups.
func (s *Session) endCellGenerations(ctx context.Context, shards []kv.ShardID) error {
	if err := s.Catalog.EndCellGenerations(ctx, shards); err != nil {
		return fmt.Errorf("end the generations of the cell groups: %w", err)
	}
	// A publication would wait for the stopped servers. A server that misses this call learns the version from the recovery.
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	state := s.Catalog.GetState()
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
