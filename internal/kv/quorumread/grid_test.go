package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestGridBoundsTheNeighborsOfEachServer(t *testing.T) {
	var groups []kv.Group
	for range 130 {
		groups = append(groups, kv.Group{Servers: [kv.GroupSize]kv.ServerID{kv.ServerID(1000 - 3*len(groups))}})
		grid, neighbors := NewGrid(groups), map[kv.ServerID]map[kv.ServerID]bool{}
		for _, group := range groups {
			neighbors[group.Servers[0]] = map[kv.ServerID]bool{}
		}
		for frontEnd := range neighbors {
			for relay := range neighbors {
				combiner := grid.findCombiner(0, uint32(frontEnd), relay)
				for _, end := range []kv.ServerID{frontEnd, relay} {
					neighbors[end][combiner], neighbors[combiner][end] = true, true
				}
			}
			require.Contains(t, neighbors, grid.findCombiner(0, uint32(frontEnd)+1, 2000), "the combiner for a gateway and a new member")
		}
		for server, set := range neighbors {
			require.Less(t, len(set), 2*GetGridWidth(len(groups)), "neighbors of server %d of %d", server, len(groups))
		}
	}
}

func TestSilentCombinerOfAnEvenLoadIsSkippedWithinTheDomain(t *testing.T) {
	n := newCombineNetwork(t)
	n.reader.forwarder.policy.Combine.CombinesAll = true
	runLoad := func() { n.runLoad(fleetRate/10, time.Second, 1<<20, nil) }
	require.Greater(t, n.measure(runLoad).getShare(CountCombined), 0.8)
	n.adjustMembers(func(_ kv.Slot, member *testMember) { member.ignoresCombining, member.relayDatagramCount = true, 0 })
	result := n.measure(runLoad)
	require.Less(t, result.p99, 10*time.Millisecond)
	require.Zero(t, result.counts[CountReads])
	var counts [kv.GroupSize]int
	n.adjustMembers(func(slot kv.Slot, member *testMember) { counts[slot] += member.relayDatagramCount })
	// The silent row also holds an eleventh of the relays.
	require.Greater(t, counts[0], int(result.counts[CountLookups])*85/100, "datagrams by domain: %v", counts)
}

func TestLateCombinerStillCompletesTheRead(t *testing.T) {
	n := newCombineNetwork(t)
	n.reader.forwarder.policy.Combine.CombinesAll = true
	members := n.reader.findRoute(makeTestKey(0))
	for _, server := range members.group.Servers {
		n.members[server].lossPercent = 100
	}
	n.adjustMembers(func(_ kv.Slot, member *testMember) { member.relayDelay = 3 * time.Millisecond })
	result := n.measure(func() { n.runLoad(1, time.Second, 1, nil) })
	require.Positive(t, result.counts[CountRelayHedges])
	require.Less(t, result.p99, 4*time.Millisecond)
}
