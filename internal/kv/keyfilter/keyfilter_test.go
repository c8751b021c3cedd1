package keyfilter

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

func makeKey(number int) kv.Key {
	return new(kv.HashSecret).MakeKey(1, binary.BigEndian.AppendUint64(nil, uint64(number)))
}

func countContained(set *Set, first, end int) (count int) {
	for number := first; number < end; number++ {
		if set.CountMissingShards() == 0 && !set.Excludes(makeKey(number)) {
			count++
		}
	}
	return count
}

func TestFortyMillionKeysFitTheBudget(t *testing.T) {
	const shardCount, keyCount, probeCount = 1200, 40_000_000 / 1200, 200_000
	set := NewSet(1)
	filter, err := newFilter(privateAllocator{}, getBlockCount(keyCount, shardCount))
	require.NoError(t, err)
	set.filters[1].Store(filter)
	for number := range keyCount {
		set.Add(makeKey(number))
	}
	require.LessOrEqual(t, len(filter.memory)*shardCount, memoryBudget)
	require.Equal(t, keyCount, countContained(set, 0, keyCount))
	require.Less(t, countContained(set, keyCount, keyCount+probeCount), probeCount*5/1000, "false positives")
}

// testGroup is the five members of one shard.
type testGroup struct {
	publishers   [kv.GroupSize]*Publisher
	appliedIndex kv.Index
	// The first stalledCount members serve, but apply nothing.
	stalledCount int
}

func (*testGroup) GetGroup(kv.ShardID) (kv.Group, bool) {
	return kv.Group{Servers: [kv.GroupSize]kv.ServerID{1, 2, 3, 4, 5}}, true
}

func (*testGroup) GetTarget(kv.ServerID) (transport.Target, bool) { return transport.Target{}, false }

func newTestGroup() *testGroup {
	group := &testGroup{}
	for slot := range group.publishers {
		group.publishers[slot] = NewPublisher(ramtable.NewTables(), 1)
		group.publishers[slot].tables.Create(1)
	}
	return group
}

// putKeys changes the first two members. The others never serve.
func (g *testGroup) putKeys(first, end int, kind kv.Kind) {
	g.appliedIndex++
	for _, publisher := range g.publishers[g.stalledCount:2] {
		if table := publisher.tables.Get(1); table != nil {
			table.Lock()
			for number := first; number < end; number++ {
				table.Put(makeKey(number), kv.Record{Kind: kind, Version: 1, Data: []byte("x")})
			}
			table.SetView(kv.View{AsOf: g.appliedIndex}, true)
			table.Unlock()
		}
	}
}

// startPoller returns a poller on server 1, which runs until the test ends.
func (g *testGroup) startPoller(t *testing.T) *Poller {
	poller := NewPoller(1, PollerOptions{Router: g, Server: 1})
	poller.connect = func(server kv.ServerID) publisherClient { return g.publishers[server-1] }
	var running sync.WaitGroup
	running.Go(func() { poller.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return poller
}

func TestPollerLeavesAMemberThatHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newTestGroup()
		group.putKeys(0, 1000, kv.Full)
		poller := group.startPoller(t)
		putKeyEachSecond := func(first, end int) {
			for number := first; number < end; number++ {
				group.putKeys(number, number+1, kv.Full)
				poller.RequestRefresh(0)
				time.Sleep(time.Second)
			}
		}
		putKeyEachSecond(1000, 1010)
		require.Zero(t, poller.failureCount.Load(), "changes of member while all are current")
		group.stalledCount = 1
		putKeyEachSecond(1010, 1013)
		require.Equal(t, 1013, countContained(poller.Set, 0, 1013))
	})
}

func TestFetchedFilterHasTheKeysSinceItsSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newTestGroup()
		group.putKeys(0, 1000, kv.Full)
		_, err := group.publishers[0].readPage(t.Context(), pageRequest{Shard: 1})
		require.NoError(t, err)
		group.putKeys(1000, 1010, kv.Full)
		poller := NewPoller(1, PollerOptions{Router: group, Server: 1})
		require.NoError(t, poller.fetchFilter(t.Context(), group.publishers[0], 1))
		require.Equal(t, 1010, countContained(poller.Set, 0, 1010))
	})
}

func TestPollerTracksAShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 100_000 // The filter then has two pages.
		group := newTestGroup()
		group.putKeys(0, keyCount, kv.Fragment)
		poller := group.startPoller(t)
		set := poller.Set
		refreshFor := func(duration time.Duration) {
			poller.RequestRefresh(0)
			time.Sleep(duration)
		}

		time.Sleep(time.Minute)
		require.Zero(t, poller.fetchCount.Load(), "fetches without demand")
		refreshFor(time.Second)
		require.Equal(t, keyCount, countContained(set, 0, keyCount))

		group.putKeys(keyCount, keyCount+100, kv.Full)
		refreshFor(2 * minPollInterval)
		require.Equal(t, 100, countContained(set, keyCount, keyCount+100))
		require.EqualValues(t, 1, poller.fetchCount.Load(), "additions must not cost a fetch")

		group.publishers[0].tables.Drop(1)
		group.putKeys(keyCount+100, keyCount+200, kv.Full)
		refreshFor(time.Second)
		require.Equal(t, keyCount+200, countContained(set, 0, keyCount+200), "after the loss of a member")

		group.putKeys(keyCount+200, 2*keyCount, kv.Full)
		refreshFor(demandTime)
		require.Equal(t, 2*keyCount, countContained(set, 0, 2*keyCount), "after more additions than the log holds")

		group.putKeys(0, keyCount, kv.Absent)
		refreshFor(demandTime)
		require.Less(t, countContained(set, 0, keyCount), keyCount/1000, "deleted keys")
	})
}

// pausingPublisher answers nothing from the first request for a page on.
type pausingPublisher struct {
	*Publisher
	isPaused atomic.Bool
}

func (p *pausingPublisher) listAdditions(ctx context.Context, request pollRequest) (pollResponse, error) {
	if p.isPaused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return p.Publisher.listAdditions(ctx, request)
}

func (p *pausingPublisher) readPage(ctx context.Context, _ pageRequest) (page, error) {
	p.isPaused.Store(true)
	<-ctx.Done()
	return page{}, ctx.Err()
}

func TestPollerLeavesAMemberThatPausesDuringAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newTestGroup()
		group.putKeys(0, 1000, kv.Full)
		poller := group.startPoller(t)
		members := []publisherClient{&pausingPublisher{Publisher: group.publishers[0]}, group.publishers[1]}
		poller.connect = func(server kv.ServerID) publisherClient { return members[min(server-1, 1)] }
		for range 3 {
			poller.RequestRefresh(0)
			time.Sleep(time.Second)
			require.False(t, poller.Excludes(makeKey(0)))
		}
		require.Equal(t, 1000, countContained(poller.Set, 0, 2000))
	})
}
