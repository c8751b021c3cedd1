package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// countReadsPerLookup returns the mean for server 1 of 10, which is a member of half of the groups.
func countReadsPerLookup(t *testing.T, ownDomainDelay, otherDomainDelay time.Duration) float64 {
	n := newTestNetwork(t, 10)
	n.reader = NewReader(Config{Router: n, Output: n, LocalServer: 1})
	n.adjustMembers(func(slot kv.Slot, member *testMember) {
		if member.delay = otherDomainDelay; slot == 0 {
			member.delay = ownDomainDelay
		}
	})
	n.members[1].delay = 0
	n.runLoad(1000, 3*time.Second, 1<<20, nil)
	before := *n.reader.GetCounters()
	n.runLoad(1000, time.Second, 1<<20, nil)
	after := n.reader.GetCounters()
	return float64(after[CountReads]-before[CountReads]) / float64(after[CountLookups]-before[CountLookups])
}

func TestQueueingIsNotTakenForDistance(t *testing.T) {
	const queueing, distance = 15 * time.Millisecond, 25 * time.Millisecond
	require.InDelta(t, kv.Quorum, countReadsPerLookup(t, queueing, queueing), 0.1)
	require.InDelta(t, (kv.Quorum+kv.GroupSize)/2, countReadsPerLookup(t, queueing, queueing+distance), 0.2)
}
