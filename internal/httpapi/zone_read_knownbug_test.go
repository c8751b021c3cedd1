//go:build knownbugs

package httpapi

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// restartingScanner loses the first pin in lastShard, after the other shards have been read.
type restartingScanner struct {
	kv.Scanner
	lastShard kv.ShardID
	firstPin  atomic.Uint64
	finished  chan struct{}
}

func (s *restartingScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	if s.firstPin.CompareAndSwap(0, uint64(pin)); s.firstPin.Load() != uint64(pin) {
		return s.Scanner.ScanPinned(ctx, shard, pin, id, visit)
	}
	if shard != s.lastShard {
		defer func() { s.finished <- struct{}{} }()
		return s.Scanner.ScanPinned(ctx, shard, pin, id, visit)
	}
	for range s.lastShard - 1 {
		<-s.finished
	}
	return kv.ErrNoQuorum
}

// Three members of a group restart, one after another, once the response has begun.
func TestKnownBugJ15ZoneReadSurvivesLostPins(t *testing.T) {
	const nameCount = 10_000
	f := newFixture(t)
	f.other.Import(exampleZone + "$GENERATE 1-10000 n$ TXT " + strings.Repeat("x", 200) + "\n")
	shardCount := f.other.Catalog.GetState().ShardCount
	f.process.Transfer.Scanner = &restartingScanner{Scanner: f.process.Store, lastShard: kv.ShardID(shardCount), finished: make(chan struct{}, shardCount)}
	statusCode, body, err := f.send(http.MethodGet, examplePath, "")
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, statusCode)
	require.Equal(t, nameCount, strings.Count(body, strings.Repeat("x", 200)))
}
