package changelog_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/kv"
)

// recordText fills a journal record.
var recordText = strings.TrimSpace(strings.Repeat(strings.Repeat("x", 200)+" ", 3))

func TestLeadersSendABacklog(t *testing.T) {
	const nameCount = 12_000
	c := changelogtest.NewCluster(t)
	for index := range nameCount {
		c.SetText(recordText, fmt.Sprint("a", index))()
	}
	store := &recordCountingStore{Store: newLeaderStore(c.Memory.NewView())}
	c.Sequencer = c.NewSequencer(store)
	c.RunRounds(3)
	require.InDelta(t, nameCount, store.fetchCount.Load(), 256)
	// A record beyond the ring is first looked for in it.
	require.Less(t, store.readCount.Load(), int64(2*256))
	deltas, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, new(uint32(1)), nil)
	require.NoError(t, err)
	require.Len(t, deltas[0].Added, 1+nameCount)
}

// stallingStore makes one compare-and-swap wait for the stored duration, and then fail.
type stallingStore struct {
	kv.Store
	stall atomic.Int64
}

func (s *stallingStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	if len(writes) == 1 && writes[0].Kind == kv.WriteCompareAndSwap {
		if duration := time.Duration(s.stall.Swap(0)); duration > 0 {
			time.Sleep(duration)
			return []kv.WriteResult{{Err: kv.ErrUnknownOutcome}}
		}
	}
	return s.Store.Write(ctx, writes...)
}

func TestLeadersKeepSendingDuringAFailedRound(t *testing.T) {
	const rate, stall = 200, 8 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		leaders := newLeaderStore(c.Memory.NewView())
		stalling := &stallingStore{Store: &distantStore{leaders}}
		store, sealCount := &recordCountingStore{Store: stalling}, new(atomic.Int64)
		runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: c.Coordinator.Commit, OnSeal: func(kv.ZoneID) { sealCount.Add(1) },
		}}
		runner.Log.Store = store
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		tasks.Go(func() { runner.Run(ctx) })
		number := 0
		update := func(duration time.Duration) {
			for range rate * duration / time.Second {
				time.Sleep(time.Second/rate + time.Microsecond)
				leaders.mutex.Lock()
				number++
				c.SetText(recordText, fmt.Sprint("a", number))()
				leaders.mutex.Unlock()
			}
		}
		update(5 * time.Second)
		stalling.stall.Store(int64(stall))
		recordCount := store.readCount.Load() + store.fetchCount.Load()
		update(stall)
		sealCountBefore := sealCount.Load()
		update(5 * time.Second)
		require.Greater(t, sealCount.Load(), sealCountBefore+2)
		// Only the failed round and the one before it are read again.
		require.Less(t, store.readCount.Load()+store.fetchCount.Load()-recordCount, int64(3*rate))
	})
}
