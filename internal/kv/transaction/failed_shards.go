package transaction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// homeProbePeriod is the time after a failure in which every transaction probes its home shard, because a group fails with all its shards.
const homeProbePeriod = 30 * time.Second

// failedShards holds the shards that have failed a write of this process, and have answered nothing since.
type failedShards struct {
	mutex  sync.Mutex
	shards map[kv.ShardID]bool
	// failedAt is the time of the last failed write or probe.
	failedAt time.Time
}

func (f *failedShards) setFailureTime(now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failedAt = now
}

// hasRecentFailure calls getTime only while a shard has failed.
func (f *failedShards) hasRecentFailure(getTime func() time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.shards) > 0 && getTime().Sub(f.failedAt).Abs() < homeProbePeriod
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
		hasFailed := result.Err != nil && !errors.Is(result.Err, kv.ErrDiskFull)
		if c.failedShards.setFailed(writes[index].GetShard(c.topology.GetShardCount()), hasFailed); hasFailed {
			c.failedShards.setFailureTime(c.now())
		}
	}
}

// probeFailedShards returns an error if a shard of changes may have failed, and now fails a read. A transaction would hold its other
// locks until its deadline, and no lookup could resolve them if that shard is the one of its status record.
func (c *Manager) probeFailedShards(ctx context.Context, changes *ChangeSet) error {
	shardCount := c.topology.GetShardCount()
	shards := c.failedShards.listFailed(changes.Keys, shardCount)
	if home := changes.Keys[changes.HomeIndex].Shard(shardCount); !slices.Contains(shards, home) && c.failedShards.hasRecentFailure(c.now) {
		shards = append(shards, home)
	}
	if len(shards) == 0 {
		return nil
	}
	probes := make([]kv.Key, len(shards))
	for index, shard := range shards {
		probes[index] = kv.MakeShardKey(kv.ProbeZone, shard, shardCount, 0)
	}
	if _, err := c.store.Read(ctx, probes...); err != nil {
		c.failedShards.setFailureTime(c.now())
		return fmt.Errorf("reach the shards of a transaction: %w", err)
	}
	for _, shard := range shards {
		c.failedShards.setFailed(shard, false)
	}
	return nil
}
