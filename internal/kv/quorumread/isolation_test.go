package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestFailedGroupDisplacesNoLookupOfAnother(t *testing.T) {
	const shardsPerGroup, lookupsPerMillisecond, milliseconds = 60, 50, 1500
	n := newTestNetwork(t, 2*kv.GroupSize)
	failed, healthy := kv.Group{Servers: [kv.GroupSize]kv.ServerID{1, 2, 3, 4, 5}}, kv.Group{Servers: [kv.GroupSize]kv.ServerID{6, 7, 8, 9, 10}}
	n.groups = nil
	for range shardsPerGroup {
		n.groups = append(n.groups, failed, healthy)
	}
	runLoad := func() (failureCounts map[kv.Group]int) {
		n.lookups = nil
		for index := range lookupsPerMillisecond * milliseconds {
			if n.startLookup(makeTestKey(index)); index%lookupsPerMillisecond == 0 {
				n.runFor(time.Millisecond)
			}
		}
		n.runFor(2 * DefaultTimeout)
		failureCounts = map[kv.Group]int{}
		for index, lookup := range n.lookups {
			if _, group, _ := n.Route(makeTestKey(index)); lookup.Err != nil {
				failureCounts[group]++
			}
		}
		return failureCounts
	}
	n.members[1].lossPercent, n.members[2].lossPercent, n.members[3].lossPercent = 100, 100, 100
	require.Zero(t, runLoad()[healthy])
	n.members[3].lossPercent = 0
	require.Empty(t, runLoad(), "the group has a quorum again")
	n.checkIdle()
}
