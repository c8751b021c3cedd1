package quorumread

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

const testSnapshot = kv.StaleFlag | 77

// newNetworkWithoutLeases has version 5 of key in a cell whose members allow only stale reads. The core has version 6.
func newNetworkWithoutLeases(t *testing.T, key kv.Key) *testNetwork {
	n := newCellNetwork(t, key)
	for _, server := range cellServers {
		tables := n.members[server].tables
		tables.HasLease = func(kv.Generation) bool { return false }
		tables.AllowsStaleRead = func(kv.SnapshotID, kv.ZoneID) bool { return true }
		tables.CreateInCell(testShard)
	}
	n.writeInCell(key, 5, cellServers...)
	for _, server := range cellServers {
		require.True(t, n.members[server].tables.Get(testShard).RecordSnapshot(testSnapshot, testGeneration, func() bool { return true }))
	}
	n.writeInCore(key, 6)
	return n
}

func (n *testNetwork) requireResult(t *testing.T, key kv.Key, expectedVersion kv.Index, expectedSnapshot kv.SnapshotID) {
	t.Helper()
	token := n.startLookup(key)
	n.runFor(time.Second)
	require.NoError(t, n.lookups[token].Err)
	require.Equal(t, expectedVersion, n.lookups[token].Version)
	require.Equal(t, expectedSnapshot, n.lookups[token].Snapshot)
}

func TestMembersWithoutALeaseLeaveTheReadToTheCore(t *testing.T) {
	key := makeTestKey(1)
	newNetworkWithoutLeases(t, key).requireResult(t, key, 6, 0)
}

func TestStaleReadIsMarkedAndObeysInvalidations(t *testing.T) {
	key := makeTestKey(1)
	n := newNetworkWithoutLeases(t, key)
	n.cellGroup.Epoch = testSnapshot
	n.reader.getCellReader().findRoute(key).deferringSlot = 0
	n.requireResult(t, key, 5, testSnapshot)
	n.invalidate(key, 6, cellServers...)
	n.requireResult(t, key, 6, 0)
}

func TestRelayPassesOnlyAValueOfTheRequestedSnapshot(t *testing.T) {
	for _, test := range []struct {
		relayReads, requested kv.Generation
		expected              Status
	}{
		{testSnapshot, testSnapshot, StatusOK},
		{testSnapshot, testGeneration, StatusUnavailable},
		{testSnapshot, testSnapshot + 1, StatusUnavailable},
		{testGeneration, testSnapshot, StatusUnavailable},
	} {
		key := makeTestKey(1)
		n := newNetworkWithoutLeases(t, key)
		n.cellGroup.Epoch = test.relayReads
		require.True(t, n.reader.StartRelay(n.now, 0, &Request{ID: 6 | forwardBit, Operation: OperationRelay, Key: key, SentAt: n.now, Generation: test.requested}))
		n.runFor(time.Second)
		responses := slices.DeleteFunc(n.relayResponses, func(response Response) bool { return response.IsNotice })
		require.Len(t, responses, 1)
		require.Equal(t, test.expected, responses[0].Status, "%+v", test)
	}
}
