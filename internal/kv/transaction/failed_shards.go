package transaction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/stripedns/stripedns/internal/kv"
)

// failedShards holds the shards that have failed a write of this process, and have answered nothing since.
type failedShards struct {
	mutex  sync.Mutex
	shards map[kv.ShardID]bool
}

func (f *failedShards) setFailed(shard kv.ShardID, hasFailed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !hasFailed {
		delete(f.shards, shard)
		return
	}
	if f.shards == nil {
		f.shards = map[kv.ShardID]bool{}
	}
	f.shards[shard] = true
}

// listFailed returns the failed ones among the shards of keys.
func (f *failedShards) listFailed(keys []kv.Key, shardCount int) (shards []kv.ShardID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := 0; index < len(keys) && len(shards) < len(f.shards); index++ {
		if shard := keys[index].Shard(shardCount); f.shards[shard] && !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// recordResults notes which shards have answered writes.
func (c *Manager) recordResults(writes []kv.Write, results []kv.WriteResult) {
	for index, result := range results {
		shard, isFull := writes[index].GetShard(c.topology.GetShardCount()), errors.Is(result.Err, kv.ErrDiskFull)
		if c.failedShards.setFailed(shard, result.Err != nil && !isFull); isFull {
			c.fullShards.setFailed(shard, true)
		}
	}
}

// probeFullShards returns kv.ErrDiskFull if a shard of changes that has refused a write for lack of space still refuses every update.
// A refused write has no log entry, whereas the abort of a refused transaction has several, which would fill the disks.
func (e *Execution) probeFullShards(ctx context.Context, changes *ChangeSet) error {
	shardCount := e.topology.GetShardCount()
	for _, shard := range e.fullShards.listFailed(changes.Keys, shardCount) {
		key := changes.Keys[slices.IndexFunc(changes.Keys, func(key kv.Key) bool { return key.Shard(shardCount) == shard })]
		write := e.makeBatch(kv.AnyCatalog, []kv.Item{{Key: key, Value: encodeNoOperation()}})
		write.Class, write.SkipsArbiter = changes.Class, true
		if err := e.store.Write(ctx, write)[0].Err; err != nil {
			return fmt.Errorf("check the space for a transaction: %w", err)
		}
		e.fullShards.setFailed(shard, false)
	}
	return nil
}

// probeShards returns an error if the home shard of changes, or another that has failed before, is unavailable. A transaction would
// hold its other locks until its deadline, and no lookup could resolve them without the shard of its status record.
func (e *Execution) probeShards(ctx context.Context, changes *ChangeSet) error {
	shardCount := e.topology.GetShardCount()
	shards, home := e.failedShards.listFailed(changes.Keys, shardCount), changes.Keys[changes.HomeIndex].Shard(shardCount)
	hasFailed := len(shards) > 0
	// A client's repeatable changes follow a read of their keys.
	if isRead := e.IsClient && changes.IsRepeatable; !isRead && !slices.Contains(shards, home) && changes.hasChangeOutside(home, shardCount) {
		shards = append(shards, home)
	}
	if len(shards) == 0 {
		return e.probeFullShards(ctx, changes)
	}
	probes := make([]kv.Key, len(shards))
	for index, shard := range shards {
		probes[index] = kv.MakeShardKey(kv.ProbeZone, shard, shardCount, 0)
	}
	_, err := e.store.Read(ctx, probes...)
	if err != nil && !hasFailed {
		// A read needs three members in reach, and a write only one.
		write := kv.Write{Kind: kv.WriteBatch, Class: kv.ClassCleanup, Shard: home, CatalogVersion: kv.AnyCatalog}
		write.Items = []kv.Item{{Key: changes.Keys[changes.HomeIndex], Value: encodeNoOperation()}}
		err = e.store.Write(ctx, write)[0].Err
		e.failedShards.setFailed(home, err != nil)
	}
	if err != nil {
		return fmt.Errorf("reach the shards of a transaction: %w", err)
	}
	for _, shard := range shards {
		e.failedShards.setFailed(shard, false)
	}
	return e.probeFullShards(ctx, changes)
}

// hasChangeOutside reports whether an exclusive lock lies in another shard.
func (c *ChangeSet) hasChangeOutside(shard kv.ShardID, shardCount int) bool {
	for index, key := range c.Keys {
		if c.IsExclusive[index] && key.Shard(shardCount) != shard {
			return true
		}
	}
	return false
}
