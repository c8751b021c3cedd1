package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/valuecache"
)

func TestCachedValueIsUsedOnlyIfThreeMembersHoldItsVersion(t *testing.T) {
	key := makeTestKey(1)
	for _, test := range []struct {
		name             string
		change           func(n *testNetwork)
		expectedVersion  kv.Index
		expectedHitCount uint64
	}{
		{"unchanged", func(*testNetwork) {}, 5, 1},
		{"two members are silent", func(n *testNetwork) { n.silence(7, 10) }, 5, 1},
		{"changed", func(n *testNetwork) { n.writeInCell(key, 6, cellServers...) }, 6, 0},
		{"two members lag", func(n *testNetwork) { n.writeInCell(key, 6, 8, 9, 10) }, 6, 0},
		{"pending", func(n *testNetwork) {
			n.invalidate(key, 6, 8, 9, 10)
			n.writeInCore(key, 6)
		}, 6, 0},
		{"deleted", func(n *testNetwork) {
			for _, server := range cellServers {
				table := n.members[server].tables.Get(testShard)
				table.Lock()
				table.DeleteAt(key, 6)
				table.Unlock()
				n.setCellView(server, 6, testGeneration)
			}
		}, 0, 0},
		{"another generation", func(n *testNetwork) {
			n.cellGroup.Epoch++
			for _, server := range cellServers {
				n.setCellView(server, 5, n.cellGroup.Epoch)
			}
		}, 5, 0},
		{"another epoch of the home group", func(n *testNetwork) { n.groups[0].Epoch++ }, 5, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := newCellNetwork(t, key)
			n.reader.values.MaxSize = valuecache.MinSize
			n.startLookup(key)
			n.runFor(time.Second)
			test.change(n)
			token := n.startLookup(key)
			n.runFor(2 * time.Second)
			require.NoError(t, n.lookups[token].Err)
			require.Equal(t, test.expectedVersion, n.lookups[token].Version)
			require.Equal(t, test.expectedHitCount, n.reader.GetCounters()[CountCachedValues])
			n.checkIdle()
		})
	}
}

func TestCachedValueSurvivesItsEvictionDuringTheRead(t *testing.T) {
	key := makeTestKey(1)
	n := newCellNetwork(t, key)
	n.reader.values.MaxSize = valuecache.MinSize
	n.startLookup(key)
	n.runFor(time.Second)
	token := n.startLookup(key)
	n.reader.Flush(n.now)
	for index := range 100 {
		n.reader.values.Store(makeTestKey(2+index), 0, 1, make([]byte, maxCachedValueSize))
	}
	n.runFor(time.Second)
	require.Equal(t, makeTestValue(5), n.lookups[token].Value)
	require.EqualValues(t, 1, n.reader.GetCounters()[CountCachedValues])
}

func TestMemberOmitsOnlyTheFragmentOfTheCachedVersion(t *testing.T) {
	key := makeTestKey(1)
	tables := newCellNetwork(t, key).members[cellServers[0]].tables
	for cachedVersion, hasData := range map[kv.Index]bool{0: true, 4: true, 5: false, 6: true} {
		var response Response
		Serve(tables, &Request{Shard: testShard, Key: key, Generation: testGeneration, CachedVersion: cachedVersion}, &response)
		require.EqualValues(t, 5, response.Version)
		require.Equal(t, hasData, len(response.Data) > 0, "cached version %d", cachedVersion)
	}
}
