package zoneio

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// slowShardStore stores the batches of shard 1 one after another, in a second each, and all others at once.
type slowShardStore struct {
	kv.Store
	mutex    sync.Mutex
	idleAt   time.Time
	maxDelay time.Duration
}

func (s *slowShardStore) Write(_ context.Context, writes ...kv.Write) []kv.WriteResult {
	delay := 20 * time.Millisecond
	if writes[0].Shard == 1 {
		s.mutex.Lock()
		delay = max(time.Until(s.idleAt), 0) + time.Second
		s.idleAt, s.maxDelay = time.Now().Add(delay), max(s.maxDelay, delay)
		s.mutex.Unlock()
	}
	time.Sleep(delay)
	return []kv.WriteResult{{Outcome: kv.Applied}}
}

// A leader forgets a request ID after 6 s, so a write that waits longer is sent again.
func TestWritesOfALoadDoNotPileUpAtOneSlowShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, batchCount = 120, 100
		store, items := &slowShardStore{}, []kv.Item{{Value: make([]byte, maxBatchSize)}}
		l, ctx := newLoader(t.Context(), store, &catalog.State{ShardCount: shardCount}, 2, new(progressCounters))
		startedAt := time.Now()
		for index := range shardCount * batchCount {
			l.startWrite(ctx, kv.ShardID(index%shardCount+1), items)
		}
		require.NoError(t, l.finish(ctx))
		require.Less(t, store.maxDelay, 6*time.Second)
		require.Less(t, time.Since(startedAt), batchCount*time.Second*11/10)
	})
}

func TestImportReportsWhyItsLoadStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var loadCount, restartCount atomic.Int64
		f.store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WriteLoad && loadCount.Add(1) == 1 {
				return kvtest.LoseResponse
			}
			return kvtest.NoFault
		}
		_, err := f.importText(smallZone, Options{Progress: func(progress Progress) {
			if errors.Is(progress.RestartCause, ErrLoadFailed) {
				restartCount.Add(1)
			}
		}})
		require.NoError(t, err)
		require.EqualValues(t, 1, restartCount.Load())
	})
}
