package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/cellplan"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

const (
	cellStepInterval = 250 * time.Millisecond
	// memoryMargin is the multiple of a shard's size that must be available for it, since tables grow by doubling.
	memoryMargin = 2
)

// cellSupervisor changes the groups of the cells. It has its own loop, so that a slow step of the core delays no replacement.
type cellSupervisor struct {
	fleet   Fleet
	catalog *catalog.Catalog
	store   kv.Store
	options Options
	tasks   sync.WaitGroup

	// mutex guards monitors and their fields.
	mutex    sync.Mutex
	monitors map[kv.ServerID]*cellMonitor
}

func (s *cellSupervisor) run(ctx context.Context) {
	defer s.tasks.Wait()
	for s.store.Sleep(ctx, cellStepInterval) == nil {
		state := s.catalog.GetState()
		s.updateMonitors(ctx, state)
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		if err := s.runStep(stepContext, state); err != nil && ctx.Err() == nil && !errors.Is(err, catalog.ErrConflict) {
			s.options.Logger.Warn("a change of a cell failed", "error", err)
		}
		cancel()
	}
}

func (s *cellSupervisor) runStep(ctx context.Context, state *catalog.State) error {
	getView := sync.OnceValue(func() *clusterstatus.View { return clusterstatus.CollectView(ctx, s.fleet, state) })
	for index := range state.Cells {
		cell := &state.Cells[index]
		groups := cellplan.Plan(cellplan.Input{
			Cell: cell, ShardCount: state.ShardCount, Servers: s.describeServers(cell),
			IsDeactivated: func(group catalog.CellGroup) bool { return getView().IsDeactivated(group) },
		})
		if slices.Equal(groups, cell.Groups) {
			continue
		}
		if err := s.catalog.SetCellGroups(ctx, cell, groups); err != nil {
			return fmt.Errorf("cell %s: %w", cell.Name, err)
		}
		for _, group := range groups {
			if group.Epoch == 0 {
				s.options.Logger.Info("filling a new cell group", "cell", cell.Name, "first_shard", group.First, "last_shard", group.Last, "servers", group.Servers)
			}
		}
	}
	// The publication continues in the background, and is repeated until it has reached every leader.
	ctx, cancel := context.WithTimeout(ctx, busyInterval)
	defer cancel()
	for _, cell := range s.catalog.GetState().Cells {
		_ = s.catalog.Publish(ctx, cell.ChangedAt)
	}
	return nil
}

func (s *cellSupervisor) describeServers(cell *catalog.Cell) map[kv.ServerID]cellplan.Server {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, shardBytes := time.Now(), int64(1)
	for _, entry := range cell.Servers {
		if report := &s.monitors[entry.ID].report; report.ShardCount > 0 && report.FillingCount == 0 {
			shardBytes = max(shardBytes, report.TableBytes/int64(report.ShardCount))
		}
	}
	servers := map[kv.ServerID]cellplan.Server{}
	for _, entry := range cell.Servers {
		monitor := s.monitors[entry.ID]
		server := cellplan.Server{
			Health: monitor.detector.GetHealth(now), CatalogVersion: monitor.report.CatalogVersion, Serves: monitor.report.Serving.Contains,
			FreeShardCount: int(monitor.report.AvailableBytes/(memoryMargin*shardBytes)) - countUnfilled(cell, entry.ID, monitor.report.Serving),
		}
		server.IsDead = server.IsDead && s.options.DeadTimeout > 0
		servers[entry.ID] = server
	}
	return servers
}

// countUnfilled counts the shards that the server id holds or joins, and for which it has not allocated the memory yet.
func countUnfilled(cell *catalog.Cell, id kv.ServerID, served clusterstatus.ServedShards) (count int) {
	for _, group := range cell.Groups {
		if group.Stage <= catalog.CellServing && group.HasMember(id) {
			for shard := range group.VisitShards {
				if !served.Contains(group.Epoch, shard) {
					count++
				}
			}
		}
	}
	return count
}
