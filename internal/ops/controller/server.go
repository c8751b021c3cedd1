package controller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/fleetchange"
)

const drainPollInterval = 200 * time.Millisecond

// WaitForServerDrains returns once the draining servers ids, which may be dead, are members of no shard. onProgress, if not nil,
// is called with the number of shards left whenever that changes. The controller continues the drain if ctx ends first.
func WaitForServerDrains(ctx context.Context, fleet Fleet, zoneCatalog *catalog.Catalog, ids []kv.ServerID, onProgress func(shardCount int)) error {
	return waitForDrain(ctx, zoneCatalog, fleetchange.FormatServers(ids), onProgress, func(state *catalog.State) (shardCount int, isDraining bool) {
		getView := sync.OnceValue(func() *clusterstatus.View { return clusterstatus.CollectView(ctx, fleet, state) })
		for _, id := range ids {
			switch server, isFound := state.FindFleetServer(id); {
			case !isFound || !server.IsDraining:
				return 0, false
			case server.Cell != nil:
				shardCount += server.Cell.CountShards(id)
			default:
				shardCount += countMemberships(getView(), id)
			}
		}
		return shardCount, true
	})
}

// DrainCell marks a cell as draining, and waits as WaitForServerDrains does.
func DrainCell(ctx context.Context, zoneCatalog *catalog.Catalog, name string, onProgress func(shardCount int)) error {
	if err := zoneCatalog.SetCellDraining(ctx, name, true); err != nil {
		return err
	}
	return WaitForCellDrain(ctx, zoneCatalog, name, onProgress)
}

// WaitForCellDrain is DrainCell for a cell that is already draining.
func WaitForCellDrain(ctx context.Context, zoneCatalog *catalog.Catalog, name string, onProgress func(shardCount int)) error {
	return waitForDrain(ctx, zoneCatalog, "cell "+name, onProgress, func(state *catalog.State) (shardCount int, isDraining bool) {
		cell := state.FindCell(name)
		if cell == nil {
			return 0, false
		}
		for _, group := range cell.Groups {
			shardCount += group.CountShards()
		}
		return min(shardCount, state.ShardCount), cell.IsDraining
	})
}

func waitForDrain(
	ctx context.Context, zoneCatalog *catalog.Catalog, subject string, onProgress func(int), countShards func(*catalog.State) (count int, isDraining bool),
) error {
	for reportedCount := -1; ; {
		state, err := zoneCatalog.Refresh(ctx)
		if err != nil {
			return err
		}
		shardCount, isDraining := countShards(state)
		if !isDraining {
			return fmt.Errorf("drain of %s %w", subject, catalog.ErrConflict)
		}
		if shardCount != reportedCount && onProgress != nil {
			onProgress(shardCount)
		}
		if reportedCount = shardCount; shardCount == 0 {
			return nil
		}
		if err := timeutil.Sleep(ctx, max(drainPollInterval, pollIntervalPerServer*time.Duration(len(state.Servers)))); err != nil {
			return fmt.Errorf("the drain of %s goes on, with %d shards left: %w", subject, shardCount, err)
		}
	}
}

// countMemberships counts the shards whose actual or recorded group includes the server.
func countMemberships(s *clusterstatus.View, id kv.ServerID) (count int) {
	for index := range s.Shards {
		if _, isRecorded := s.State.Groups[index].FindSlot(id); isRecorded || s.Shards[index].HasMember(id) {
			count++
		}
	}
	return count
}
