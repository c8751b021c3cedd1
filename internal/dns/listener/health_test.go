package listener

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
)

// delayedStore delays its nth read by delays[n].
type delayedStore struct {
	kv.Store
	delays    [quorumProbeCount]time.Duration
	readCount atomic.Int32
}

func (s *delayedStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	select {
	case <-time.After(s.delays[s.readCount.Add(1)-1]):
		return s.Store.Read(ctx, keys...)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestQuorumProbeAllowsForDistantServers(t *testing.T) {
	const distant, unavailable = 300 * time.Millisecond, time.Hour
	for name, testCase := range map[string]struct {
		delays           [quorumProbeCount]time.Duration
		expectedErr      error
		expectedDuration time.Duration
	}{
		"distant shards":         {[...]time.Duration{distant, distant, distant}, nil, distant},
		"two unavailable shards": {[...]time.Duration{unavailable, unavailable, distant}, nil, distant},
		"no available shard":     {[...]time.Duration{unavailable, unavailable, unavailable}, context.DeadlineExceeded, 750 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := querytest.NewCluster(t, testZone).GetCluster()
				cluster.Store = &delayedStore{Store: cluster.Store, delays: testCase.delays}
				server, start := &Server{backend: Backend{Cluster: cluster}, taskCtx: t.Context()}, time.Now()
				require.ErrorIs(t, server.probeQuorum(), testCase.expectedErr)
				require.Equal(t, testCase.expectedDuration, time.Since(start))
			})
		})
	}
}
