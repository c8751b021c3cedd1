package backup

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// restartingScanner loses its first three pins, which an export uses up by itself.
type restartingScanner struct {
	kv.Scanner
	mutex  sync.Mutex
	isLost map[kv.PinID]bool
}

func (s *restartingScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	s.mutex.Lock()
	if len(s.isLost) < 3 {
		s.isLost[pin] = true
	}
	isLost := s.isLost[pin]
	s.mutex.Unlock()
	if isLost {
		return kv.ErrNoQuorum
	}
	return s.Scanner.ScanPinned(ctx, shard, pin, id, visit)
}

func TestBackupReadsAZoneAgainAfterItsPinsAreLost(t *testing.T) {
	cluster, store := newCluster(t)
	require.NoError(t, importZone(t, cluster, "192.0.2.1"))
	cluster.Scanner = &restartingScanner{Scanner: store, isLost: map[kv.PinID]bool{}}
	_, summary := writeArchive(t, cluster)
	require.Equal(t, 1, summary.ZoneCount)
}
