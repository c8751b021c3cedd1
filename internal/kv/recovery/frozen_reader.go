package recovery

import (
	"context"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
)

// FrozenReader reads single keys from the frozen replicas of a Group.
type FrozenReader struct {
	group      *Group
	newestSlot int
	applied    kv.Index
}

// Read returns the value that the recovery keeps for each key. A lost value is reported as absent.
func (r FrozenReader) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	results, report := make([]kv.ReadResult, len(keys)), Report{Applied: r.applied, LostByZone: map[kv.ZoneID]int{}}
	for index, key := range keys {
		pages, err := callAll(ctx, r.group, storagerpc.ReadFrozen, storagerpc.ScanRequest{Pin: storagerpc.Pin{Shard: r.group.Shard}, First: key})
		if err != nil {
			return nil, err
		}
		var record kv.Record
		_, err = pagemerge.Align((*pagemerge.Pages)(&pages), func(visited kv.Key, records [kv.GroupSize]kv.Record) error {
			if visited == key {
				record = recoverRecord(key, records, r.newestSlot, &report)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if !record.HasValue() {
			continue
		}
		value, err := erasure.Open(key, record.Version, record.Data)
		if err != nil {
			return nil, err
		}
		results[index] = kv.ReadResult{Value: key.RemoveHint(value), Version: record.Version}
	}
	return results, nil
}

// IsEmpty reports whether none of the frozen replicas has applied an entry.
func (r FrozenReader) IsEmpty() bool { return r.applied == 0 }
