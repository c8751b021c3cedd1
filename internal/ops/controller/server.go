package controller

import (
	"context"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

const drainPollInterval = 200 * time.Millisecond

// DrainServer marks a server as draining and returns once it is a member of no shard. The server may
// be dead. onProgress, if not nil, is called with the number of shards left whenever that changes.
// The controller continues the drain if ctx ends first.
func DrainServer(ctx context.Context, fleet Fleet, zoneCatalog *catalog.Catalog, id kv.ServerID, onProgress func(shardCount int)) error {
	if err := zoneCatalog.SetDraining(ctx, id, true); err != nil {
		return err
	}
	for reportedCount := -1; ; {
		state, err := zoneCatalog.Refresh(ctx)
		if err != nil {
			return err
		}
		if server := state.FindServer(id); server == nil || !server.IsDraining {
			return fmt.Errorf("drain of server %d %w", id, catalog.ErrConflict)
		}
		shardCount := countMemberships(clusterstatus.CollectView(ctx, fleet, state), id)
		if shardCount != reportedCount && onProgress != nil {
			onProgress(shardCount)
		}
		if reportedCount = shardCount; shardCount == 0 {
			return nil
		}
		if err := timeutil.Sleep(ctx, max(drainPollInterval, pollIntervalPerServer*time.Duration(len(state.Servers)))); err != nil {
			return fmt.Errorf("server %d is still draining, with %d shards left: %w", id, shardCount, err)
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
