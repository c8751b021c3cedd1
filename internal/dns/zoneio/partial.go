package zoneio

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// probeAttempts keeps a lost datagram or an election from making a shard count as unavailable.
const probeAttempts = 3

// partialSnapshot is a pin of the shards that are available.
type partialSnapshot struct {
	pin         kv.PinID
	unavailable []kv.ShardID
	// resolver is set if the skipped shards are only damaged, so that every status record that is left can be read.
	resolver *transaction.LossResolver
}

// FindUnavailableShards returns, in order, the shards that answer no read, the catalog shard included.
func (c *Cluster) FindUnavailableShards(ctx context.Context) (unavailable []kv.ShardID) {
	shardCount := c.Catalog.GetState().ShardCount
	errs := make([]error, shardCount+1)
	var probes sync.WaitGroup
	for index := range errs {
		key := kv.FirstKey(kv.CatalogZone)
		if index > 0 {
			key = kv.MakeShardKey(kv.JournalZone, kv.ShardID(index), shardCount, 0)
		}
		probes.Go(func() {
			for attempt := 0; attempt == 0 || errs[index] != nil && attempt < probeAttempts; attempt++ {
				_, errs[index] = c.Store.Read(ctx, key)
			}
		})
	}
	probes.Wait()
	for index, err := range errs {
		if err != nil {
			unavailable = append(unavailable, kv.ShardID(index))
		}
	}
	return unavailable
}

// SkipShards returns a Cluster whose exports leave out the unavailable shards. No barrier can be published
// without them, so the exports may also hold part of an update. The caller calls release afterwards.
func (c *Cluster) SkipShards(ctx context.Context, unavailable []kv.ShardID) (skipping *Cluster, release func(), err error) {
	pin, release, err := c.PinAvailableShards(ctx, unavailable)
	if err != nil {
		return nil, nil, err
	}
	skipping = new(*c)
	skipping.partial = &partialSnapshot{pin: pin, unavailable: unavailable}
	return skipping, release, nil
}

// PinAvailableShards pins each of the other shards at its own instant, and pauses no update. The caller calls release afterwards.
func (c *Cluster) PinAvailableShards(ctx context.Context, unavailable []kv.ShardID) (_ kv.PinID, release func(), _ error) {
	random := c.Store.NewID()
	pin := kv.PinID(binary.BigEndian.Uint64(random[:]) | 1)
	var writes []kv.Write
	for index := range c.Catalog.GetState().ShardCount {
		if shard := kv.ShardID(index + 1); !slices.Contains(unavailable, shard) {
			writes = append(writes, kv.Write{Kind: kv.WritePin, Shard: shard, Pin: pin})
		}
	}
	if len(writes) == 0 {
		return 0, nil, fmt.Errorf("no shard is available: %w", kv.ErrNoQuorum)
	}
	release = func() { c.Scanner.ReleasePin(ctx, pin) }
	for index, result := range c.Store.Write(ctx, writes...) {
		if result.Err != nil {
			release()
			return 0, nil, fmt.Errorf("pin shard %d: %w", writes[index].Shard, result.Err)
		}
	}
	return pin, release, nil
}

// SkipDamagedShards is SkipShards for the exports of damaged zones. unavailable lists the shards that answer no read at all.
func (c *Cluster) SkipDamagedShards(ctx context.Context, damaged, unavailable []kv.ShardID) (skipping *Cluster, release func(), err error) {
	// The result also pins the damaged shards, since there may be no others.
	if skipping, release, err = c.SkipShards(ctx, unavailable); err == nil {
		if skipping.partial.unavailable = slices.Concat(damaged, unavailable); len(unavailable) == 0 {
			skipping.partial.resolver = c.newLossResolver(skipping.partial.pin, damaged)
		}
	}
	return skipping, release, err
}

func (c *Cluster) newLossResolver(pin kv.PinID, damaged []kv.ShardID) *transaction.LossResolver {
	resolver := &transaction.LossResolver{Store: c.Store, Scanner: c.Scanner, Pin: pin}
	for shard := kv.ShardID(1); int(shard) <= c.Catalog.GetState().ShardCount; shard++ {
		if !slices.Contains(damaged, shard) {
			resolver.IntactShards = append(resolver.IntactShards, shard)
		}
	}
	return resolver
}

// skips is false for a nil partialSnapshot.
func (p *partialSnapshot) skips(shard kv.ShardID) bool {
	return p != nil && slices.Contains(p.unavailable, shard)
}
