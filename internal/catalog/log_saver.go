package catalog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// saveCheckInterval separates the checks of whether Cache.Persist has written a version.
const saveCheckInterval = 100 * time.Millisecond

// LogSaver brings the cache file of a member of the metadata group up to an index of shard 0. The member keeps its
// full copies until then, so that each intact member holds the whole catalog even if the other disks are lost.
type LogSaver struct {
	log                        *commandLog
	requestedIndex, savedIndex atomic.Uint64
	requests                   chan struct{}
}

// NewLogSaver returns a LogSaver, which needs Run and a running Cache.Persist.
func (c *Catalog) NewLogSaver() *LogSaver {
	return &LogSaver{log: c.commandLog, requests: make(chan struct{}, 1)}
}

// Save starts to save the log up to index, which every member has applied, and returns the highest index that is saved.
// It does not block.
func (s *LogSaver) Save(index kv.Index) kv.Index {
	raiseVersion(&s.requestedIndex, index)
	savedIndex := kv.Index(s.savedIndex.Load())
	if savedIndex < index {
		select {
		case s.requests <- struct{}{}:
		default:
		}
	}
	return savedIndex
}

// Run serves the calls of Save until ctx is done.
func (s *LogSaver) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.requests:
		}
		index := s.requestedIndex.Load()
		if index <= s.savedIndex.Load() {
			continue
		}
		state, err := s.log.Refresh(ctx)
		for err == nil && kv.CatalogVersion(s.log.cache.persistedVersion.Load()) < state.Version {
			err = s.log.store.Sleep(ctx, saveCheckInterval)
		}
		if err == nil {
			s.savedIndex.Store(index)
		} else {
			_ = s.log.store.Sleep(ctx, persistInterval) // The member repeats its call of Save.
		}
	}
}
