//go:build knownbugs

package keyfilter

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// startCellPoller returns a poller on server 1 with the options of a cell server, and waits for its filter.
func startCellPoller(t *testing.T, router Router, connect func(kv.ServerID) publisherClient) *Poller {
	poller := NewPoller(1, PollerOptions{Router: router, Server: 1, IdlePollInterval: time.Second, ReturnTimeout: 3 * time.Minute})
	poller.connect = connect
	var running sync.WaitGroup
	running.Go(func() { poller.Run(t.Context()) })
	t.Cleanup(running.Wait)
	time.Sleep(2 * time.Second)
	require.Zero(t, poller.CountMissingShards())
	return poller
}

func countExcluded(set *Set, first, end int) (count int) {
	for number := first; number < end; number++ {
		if set.Excludes(makeKey(number)) {
			count++
		}
	}
	return count
}

func TestKnownBugN609NamesOfAGapStayExcluded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newTestGroup()
		group.putKeys(0, 1000, kv.Full)
		var isSourceCutOff atomic.Bool
		poller := startCellPoller(t, group, func(server kv.ServerID) publisherClient {
			if server == 1 && isSourceCutOff.Load() {
				return group.publishers[kv.GroupSize-1] // It serves nothing.
			}
			return group.publishers[server-1]
		})
		group.putKeys(1000, 1010, kv.Full)
		time.Sleep(30 * time.Second)
		require.Zero(t, countExcluded(poller.Set, 1000, 1010), "control: excluded new names without the cut")

		isSourceCutOff.Store(true)
		group.putKeys(1010, 1020, kv.Full)
		time.Sleep(30 * time.Second)
		require.Zero(t, countExcluded(poller.Set, 1010, 1020), "N609: names that are excluded 30 s after their creation")
	})
}

// The members of a revoked group have no lease and get no values. The front end reads their keys in the core.
func TestKnownBugN608RevokedGroupFreezesTheSetOfNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isRevoked atomic.Bool
		group := &testGroup{}
		for slot := range group.publishers {
			tables := ramtable.NewTables()
			tables.HasLease = func(kv.Generation) bool { return !isRevoked.Load() }
			tables.CreateInCell(1)
			group.publishers[slot] = NewPublisher(tables, 1)
		}
		createNames := func(first, end int) {
			if isRevoked.Load() {
				return
			}
			for _, publisher := range group.publishers {
				table := publisher.tables.Get(1)
				table.Lock()
				for number := first; number < end; number++ {
					table.Put(makeKey(number), kv.Record{Kind: kv.Fragment, Version: kv.Index(end), Data: []byte("x")})
				}
				table.SetCellView(kv.Position{Term: 1, Index: kv.Index(end)}, []kv.Generation{1}, true)
				table.Unlock()
			}
		}
		createNames(0, 1000)
		poller := startCellPoller(t, group, func(server kv.ServerID) publisherClient { return group.publishers[server-1] })
		createNames(1000, 1010)
		time.Sleep(30 * time.Second)
		require.Zero(t, countExcluded(poller.Set, 1000, 1010), "control: excluded new names without the revocation")

		isRevoked.Store(true)
		createNames(1010, 1020)
		time.Sleep(30 * time.Second)
		require.Zero(t, countExcluded(poller.Set, 1010, 1020), "N608: names that are excluded 30 s after their creation in the core")
	})
}
