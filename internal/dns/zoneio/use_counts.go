package zoneio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// loadUseCounts keeps the version 0.0 from holding again in the staged zone, for the names that have used it in the replaced one.
func (j *importJob) loadUseCounts(ctx context.Context, content *zonefile.Zone) error {
	state := j.Catalog.GetState()
	if j.replaced == nil || j.options.isSecondary() {
		return nil
	}
	j.useCounts = update.NewUseCountCopier(j.Store, state, j.replaced.ID, j.staged.ID, content.Layout)
	err := j.copyUseCounts(ctx, nil)
	if errors.Is(err, kv.ErrMayBeLost) && !j.isFollowing {
		var damaged []kv.ShardID
		if damaged, err = j.FindDamagedShards(ctx, []*catalog.Zone{j.replaced}, nil); err == nil {
			j.useCounts = update.NewUseCountCopier(j.Store, state, j.replaced.ID, j.staged.ID, content.Layout)
			err = j.copyUseCounts(ctx, damaged)
		}
	}
	return err
}

// copyUseCounts copies the counts that the replaced zone has gained since the last call, except in the skipped shards.
func (j *importJob) copyUseCounts(ctx context.Context, skipped []kv.ShardID) error {
	state := j.Catalog.GetState()
	if j.useCounts == nil {
		return nil
	}
	var shards []kv.ShardID
	for shard := kv.ShardID(1); int(shard) <= state.ShardCount; shard++ {
		if !slices.Contains(skipped, shard) {
			shards = append(shards, shard)
		}
	}
	l, ctx := newLoader(ctx, j.Store, state, j.staged.ID, new(progressCounters))
	if err := j.useCounts.CopyNewCounts(ctx, shards, func(key kv.Key, value []byte) { l.addValue(ctx, key, value) }); err != nil {
		return cmp.Or(l.writes.Wait(), fmt.Errorf("read the versions of absent names: %w", err))
	}
	return l.finish(ctx)
}
