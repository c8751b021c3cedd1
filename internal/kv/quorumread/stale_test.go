package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// newNetworkWithoutLeases has version 5 of key in a cell whose members allow only stale reads. The core has version 6.
func newNetworkWithoutLeases(t *testing.T, key kv.Key) *testNetwork {
	n := newCellNetwork(t, key)
	for _, server := range cellServers {
		tables := n.members[server].tables
		tables.HasLease = func(generation kv.Generation) bool { return generation == testGeneration|kv.StaleFlag }
		tables.CreateInCell(testShard)
	}
	n.writeInCell(key, 5, cellServers...)
	n.writeInCore(key, 6)
	return n
}

func TestMembersWithoutALeaseLeaveTheReadToTheCore(t *testing.T) {
	key := makeTestKey(1)
	n := newNetworkWithoutLeases(t, key)
	token := n.startLookup(key)
	n.runFor(time.Second)
	require.NoError(t, n.lookups[token].Err)
	require.EqualValues(t, 6, n.lookups[token].Version)
	require.False(t, n.lookups[token].IsStale)
}

func TestStaleReadIgnoresInvalidationsAndIsMarked(t *testing.T) {
	key := makeTestKey(1)
	n := newNetworkWithoutLeases(t, key)
	n.invalidate(key, 6, cellServers...)
	n.cellGroup.Epoch |= kv.StaleFlag
	token := n.startLookup(key)
	n.runFor(time.Second)
	require.EqualValues(t, 5, n.lookups[token].Version)
	require.True(t, n.lookups[token].IsStale)
}

func TestRelayPassesAStaleValueOnlyToAStaleRead(t *testing.T) {
	for generation, expected := range map[kv.Generation]Status{testGeneration: StatusUnavailable, testGeneration | kv.StaleFlag: StatusOK} {
		key := makeTestKey(1)
		n := newNetworkWithoutLeases(t, key)
		n.cellGroup.Epoch |= kv.StaleFlag
		require.True(t, n.reader.StartRelay(n.now, 0, &Request{ID: 6 | forwardBit, Operation: OperationRelay, Key: key, SentAt: n.now, Generation: generation}))
		n.runFor(time.Second)
		require.Len(t, n.relayResponses, 1)
		require.Equal(t, expected, n.relayResponses[0].Status)
	}
}
