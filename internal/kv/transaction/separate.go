package transaction

import (
	"cmp"
	"context"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// WriteSeparately applies each of changes by itself, in one round of writes and without locks. It returns, in order, the indexes
// of those that were rejected, met a lock or were not evaluated. After an error, any of the changes may have been applied.
func (c *Manager) WriteSeparately(ctx context.Context, changes *ChangeSet) (remaining []int, err error) {
	type batch struct {
		items   []kv.Item
		indexes []int
		size    int
	}
	var batches []*batch
	open := map[kv.ShardID]*batch{}
	for index, key := range changes.Keys {
		shard := key.Shard(c.topology.GetShardCount())
		current := open[shard]
		if current == nil || len(current.items) == maxParticipantKeys || current.size >= maxParticipantBytes {
			current = new(batch)
			open[shard], batches = current, append(batches, current)
		}
		current.items, current.indexes = append(current.items, kv.Item{Key: key, Value: changes.Mutations[index]}), append(current.indexes, index)
		current.size += len(changes.Mutations[index])
	}
	writes := make([]kv.Write, len(batches))
	for index, current := range batches {
		writes[index] = c.makeBatch(changes.CatalogVersion, current.items)
		writes[index].Class = changes.Class
	}
	for batchIndex, result := range c.store.Write(ctx, writes...) {
		if result.Outcome == kv.StaleCatalog {
			result.Err = cmp.Or(c.topology.WaitForVersion(ctx, result.CatalogVersion), ErrStaleCatalog)
		}
		err = cmp.Or(err, result.Err)
		for position, index := range batches[batchIndex].indexes {
			if result.Outcome != kv.Applied || position >= len(result.Items) || len(result.Items[position].Output) > 0 {
				remaining = append(remaining, index)
			}
		}
	}
	slices.Sort(remaining)
	return remaining, err
}
