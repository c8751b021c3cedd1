package keyfilter

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestPollerWaitsForItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newTestGroup()
		group.putKeys(0, 1000, kv.Full)
		poller := NewPoller(1, PollerOptions{Router: group, Server: 1, IdlePollInterval: time.Second, ReturnTimeout: time.Minute})
		var isSourceDown atomic.Bool
		poller.connect = func(server kv.ServerID) publisherClient {
			if server == 1 && isSourceDown.Load() {
				return group.publishers[kv.GroupSize-1] // It serves nothing.
			}
			return group.publishers[server-1]
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { poller.Run(ctx) })
		defer running.Wait()
		defer cancel()
		expectKeysAfter := func(delay time.Duration, first, end int, expectedFetchCount uint64) {
			t.Helper()
			time.Sleep(delay)
			require.Equal(t, end-first, countContained(poller.Set, first, end))
			require.Equal(t, expectedFetchCount, poller.fetchCount.Load())
		}
		expectKeysAfter(2*time.Second, 0, 1000, 1)

		isSourceDown.Store(true)
		group.putKeys(1000, 1010, kv.Full)
		time.Sleep(10 * time.Second)
		group.putKeys(1010, 1020, kv.Full)
		expectKeysAfter(10*time.Second, 1010, 1020, 1)
		isSourceDown.Store(false)
		expectKeysAfter(10*time.Second, 0, 1020, 1)

		isSourceDown.Store(true)
		group.putKeys(1020, 1030, kv.Full)
		expectKeysAfter(3*time.Minute, 0, 1030, 2)
	})
}
