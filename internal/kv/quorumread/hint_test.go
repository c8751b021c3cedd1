package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// newHintNetwork returns member A, 40 ms from the others. The test value of version kv.TagHinted has a hint.
func newHintNetwork(t *testing.T) (n *testNetwork, hint []byte) {
	n = newTestNetwork(t, 5)
	n.reader = NewReader(Config{Router: n, Output: n, LocalServer: 1})
	n.attackSlots([]int{1, 2, 3, 4}, testMember{delay: 40 * time.Millisecond}, true)
	n.setStates("fragment:16@20 fragment:16@20 fragment:16@20 fragment:16@20 fragment:16@20")
	hint = kv.GetHint(makeTestValue(kv.Index(kv.TagHinted)))
	require.NotEmpty(t, hint)
	return n, hint
}

func TestHintPrecedesTheQuorumOnlyForLookupsThatAskForIt(t *testing.T) {
	n, hint := newHintNetwork(t)
	n.startLookup(scenarioKey)
	n.lookups = append(n.lookups, testLookup{startedAt: n.now})
	require.True(t, n.reader.StartWithHint(n.now, scenarioKey, 1))
	n.runFor(time.Second)
	require.Nil(t, n.lookups[0].hint)
	require.Equal(t, hint, n.lookups[1].hint)
	require.Less(t, n.lookups[1].hintLatency, time.Millisecond)
	require.EqualValues(t, kv.TagHinted, n.lookups[1].Version)
}

func TestRelaySendsTheHintOfItsOwnFragment(t *testing.T) {
	n, hint := newHintNetwork(t)
	require.True(t, n.reader.StartRelay(n.now, 0, &Request{ID: 1, Operation: OperationRelay, Key: scenarioKey}))
	require.True(t, n.reader.StartRelay(n.now, 0, &Request{ID: 3, Operation: OperationRelay, Key: scenarioKey, NeedsHint: true}))
	n.runFor(time.Millisecond)
	require.Len(t, n.relayResponses, 1)
	require.Equal(t, StatusHint, n.relayResponses[0].Status)
	require.EqualValues(t, 3, n.relayResponses[0].ID)
	require.Equal(t, hint, n.relayResponses[0].Data)
}
