package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

const testSuspension = 20 * time.Second

// N411: the process is suspended after it has read the clock, and then receives a new query.
func TestLookupStartedWithTheTimeBeforeASuspensionGetsItsWholeTimeout(t *testing.T) {
	n := newTestNetwork(t, kv.GroupSize)
	for server := range kv.ServerID(kv.GroupSize) {
		n.members[server+1].delay = 300 * time.Millisecond
	}
	token := n.startLookup(makeTestKey(0))
	n.now = n.now.Add(testSuspension)
	n.runFor(DefaultTimeout)
	n.checkIdle()
	require.NoError(t, n.lookups[token].Err)
}

// N411: the responses have waited in the socket of the suspended process, and not in the network.
func TestSuspensionClosesNoWindow(t *testing.T) {
	n := newTestNetwork(t, kv.GroupSize)
	n.startLookup(makeTestKey(0))
	n.reader.Flush(n.now)
	n.now = n.now.Add(testSuspension)
	for _, waiting := range n.deliveries {
		n.reader.HandleResponse(n.now, waiting.server, &waiting.response)
	}
	n.deliveries = nil
	require.True(t, n.lookups[0].isDone)
	for index := range 100 {
		n.startLookup(makeTestKey(index))
	}
	require.Zero(t, n.reader.GetWindowFill(n.now))
	require.Zero(t, n.reader.GetKeyWindowFill(n.now, makeTestKey(0)))
}
