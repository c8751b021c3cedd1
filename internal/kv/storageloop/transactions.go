package storageloop

import (
	"context"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// ListTransactionKeys returns the keys of kv.TransactionZone in the shards that this server leads. It may
// leave out those that were written since the previous call. Calls must not overlap.
func (r *Runner) ListTransactionKeys(ctx context.Context) ([]kv.Key, error) {
	var pins *shard.Pins
	shards, err := call(ctx, r, func(host *shard.Host) ([]kv.ShardID, error) {
		pins = &host.Pins
		return host.PinLedShards(kv.TransactionZone), nil
	})
	if err != nil {
		return nil, err
	}
	return pins.TakeKeys(shards, kv.TransactionZone)
}
