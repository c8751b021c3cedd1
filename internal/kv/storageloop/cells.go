package storageloop

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// ListOverdueGenerations is shard.Host.ListOverdueGenerations.
func (r *Runner) ListOverdueGenerations(ctx context.Context, timeout time.Duration) ([]kv.Generation, error) {
	return call(ctx, r, func(host *shard.Host) ([]kv.Generation, error) { return host.ListOverdueGenerations(timeout), nil })
}

// CompareCellPaths is shard.Host.CompareCellPaths.
func (r *Runner) CompareCellPaths(ctx context.Context) error {
	return r.enqueue(ctx, (*shard.Host).CompareCellPaths)
}
