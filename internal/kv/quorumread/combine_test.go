package quorumread

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

var testCombinePolicy = CombinePolicy{DomainSize: 120, BudgetInterval: 30 * time.Millisecond, Interval: 4 * time.Millisecond}

func newCombineNetwork(t *testing.T) *testNetwork {
	n := newTestNetwork(t, 600)
	n.groups = n.groups[:testCombinePolicy.DomainSize]
	for index := range kv.GroupSize * len(n.groups) {
		n.groups[index/kv.GroupSize].Servers[index%kv.GroupSize] = kv.ServerID(index + 1)
	}
	n.reader.SetRelayPolicy(RelayPolicy{IsEnabled: true, Interval: time.Millisecond, RetryInterval: time.Millisecond, Combine: testCombinePolicy})
	n.reader.forwarder.policy.Combine.Grid = NewGrid(n.groups)
	n.runLoad(fleetRate, time.Second, 1<<20, nil)
	return n
}

// measureHotKey runs 200 lookups of one key in one second.
func (n *testNetwork) measureHotKey() loadResult {
	return n.measure(func() { n.runLoad(200, time.Second, 1, nil) })
}

func TestEvenLoadIsNotCombined(t *testing.T) {
	n := newCombineNetwork(t)
	require.Less(t, n.measure(func() { n.runLoad(4*fleetRate, time.Second, 1<<20, nil) }).getShare(CountCombined), 0.05)
	require.Greater(t, n.measureHotKey().getShare(CountCombined), 0.9)
}

func TestGroupStaysHotWhileDirectReadsWouldExceedTheBudget(t *testing.T) {
	n := newCombineNetwork(t)
	n.reader.SetRelayPolicy(RelayPolicy{RetryInterval: time.Millisecond, Combine: n.reader.forwarder.policy.Combine})
	require.Greater(t, n.measure(func() { n.runLoad(20, 5*time.Second, 1, nil) }).getShare(CountCombined), 0.9)
}

// The policy loses its grid when the fleet shrinks, or when an inferred domain fails.
func TestHotKeyIsReadAfterThePolicyHasLostItsGrid(t *testing.T) {
	n := newCombineNetwork(t)
	n.runLoad(200, time.Second, 1, nil)
	n.reader.SetRelayPolicy(RelayPolicy{})
	result := n.measureHotKey()
	require.Zero(t, result.getShare(CountCombined))
	require.Less(t, result.p99, 20*time.Millisecond)
}

func TestHotKeyIsReadWithTwoDomainsDown(t *testing.T) {
	n := newCombineNetwork(t)
	n.measureHotKey()
	n.attackSlots([]int{0, 1}, testMember{lossPercent: 100}, true)
	require.Less(t, n.measureHotKey().p99, 20*time.Millisecond)
}

func TestHotKeyIsReadWithinItsBudgetWhenAllCombinersAreSilent(t *testing.T) {
	n := newCombineNetwork(t)
	n.adjustMembers(func(_ kv.Slot, member *testMember) { member.ignoresCombining = true })
	require.Less(t, n.measureHotKey().p99, DefaultTimeout/2)
	_, group, _ := n.Route(makeTestKey(0))
	for _, server := range group.Servers {
		require.Less(t, n.members[server].readDatagramCount, int(time.Second/testCombinePolicy.BudgetInterval))
	}
}

func TestPendingCombinerPreventsADirectRead(t *testing.T) {
	n := newCombineNetwork(t)
	result := n.measure(func() {
		n.runLoad(200, time.Second/5, 1, nil)
		n.adjustMembers(func(_ kv.Slot, member *testMember) { member.relayDelay, member.reportsPending = time.Hour, true })
		n.reader.config.Timeout = 2 * time.Second
		n.runLoad(200, time.Second, 1, nil)
	})
	require.Positive(t, result.counts[CountCombinerHedges])
	require.Zero(t, result.counts[CountReads])
}

func TestCombinerPassesAReadOnlyToARelay(t *testing.T) {
	n := newCombineNetwork(t)
	n.runLoad(200, time.Second, 1, nil)
	before := *n.reader.GetCounters()
	require.True(t, n.reader.StartRelay(n.now, 0, &Request{ID: 1, Operation: OperationCombine, Key: makeTestKey(0)}))
	n.runFor(time.Second)
	require.Equal(t, before[CountCombined], n.reader.GetCounters()[CountCombined])
	require.Equal(t, before[CountRelayed]+1, n.reader.GetCounters()[CountRelayed])
	require.Equal(t, StatusOK, n.relayResponses[0].Status)
}

func TestDatagramsToACombinerArePaced(t *testing.T) {
	n := newCombineNetwork(t)
	n.adjustMembers(func(_ kv.Slot, member *testMember) { member.relayDatagramCount = 0 })
	n.runLoad(2000, time.Second, 1, nil)
	n.adjustMembers(func(_ kv.Slot, member *testMember) {
		require.LessOrEqual(t, member.relayDatagramCount, int(time.Second/testCombinePolicy.Interval)+paceBurstCount+1)
	})
}

func TestRetryOfAHotGroupGoesToItsCombiner(t *testing.T) {
	n := newCombineNetwork(t)
	_, group, _ := n.Route(makeTestKey(0))
	for _, server := range group.Servers {
		n.members[server].lossPercent = 100
	}
	require.Less(t, n.measure(func() { n.runLoad(4000, 10*time.Millisecond, 1, nil) }).p99, 20*time.Millisecond)
}

func TestCombinerSaysThatLateAndShedReadsArePending(t *testing.T) {
	n := newCombineNetwork(t)
	n.attackSlots([]int{0, 1, 2, 3, 4}, testMember{lossPercent: 100}, true)
	const readCount = shardWindow + 1
	for index := range readCount {
		key := makeTestKey(0)
		binary.BigEndian.PutUint64(key[8:], uint64(index))
		require.True(t, n.reader.StartRelay(n.now, 0, &Request{ID: 1, Operation: OperationCombine, Key: key}))
	}
	n.runFor(2 * DefaultTimeout)
	statusCounts := map[Status]int{}
	for _, response := range n.relayResponses {
		if response.Status == StatusPending || !response.IsNotice {
			statusCounts[response.Status]++
		}
	}
	require.Equal(t, map[Status]int{StatusPending: readCount, StatusUnavailable: readCount}, statusCounts)
}

func TestCombinersDependOnTheGroupAndNotOnTheShard(t *testing.T) {
	n := newCombineNetwork(t)
	findCombiners := func(shard kv.ShardID) *route {
		other := *n.reader.findRoute(makeTestKey(0))
		other.shard, other.combinerGrid = shard, nil
		return n.reader.forwarder.findCombiners(&other)
	}
	require.Equal(t, findCombiners(1).group, findCombiners(2).group)
	require.NotContains(t, n.groups, findCombiners(1).group, "the combiners must not be the members of one group")
}

func TestRetriesAreBoundedWhenEveryGroupIsLate(t *testing.T) {
	n := newCombineNetwork(t)
	n.attackSlots([]int{0, 1, 2, 3, 4}, testMember{lossPercent: 100}, true)
	countDatagrams := func() (count int) {
		n.adjustMembers(func(_ kv.Slot, member *testMember) { count += member.readDatagramCount + member.relayDatagramCount })
		return count
	}
	before := countDatagrams()
	n.runLoad(fleetRate, time.Second, 1<<20, nil)
	require.Less(t, countDatagrams()-before, 2*fleetRate)
}

func TestRetriesOfACombinerArePaced(t *testing.T) {
	n := newCombineNetwork(t)
	n.attackSlots([]int{0, 1, 2, 3, 4}, testMember{lossPercent: 100}, true)
	for index := range 1000 {
		key := makeTestKey(0)
		binary.BigEndian.PutUint64(key[8:], uint64(index))
		require.True(t, n.reader.StartRelay(n.now, 0, &Request{ID: 1, Operation: OperationCombine, Key: key}))
		n.runFor(time.Millisecond)
	}
	_, group, _ := n.Route(makeTestKey(0))
	for _, server := range group.Servers {
		require.LessOrEqual(t, n.members[server].readDatagramCount, int(time.Second/testCombinePolicy.Interval)/kv.GroupSize+paceBurstCount+1)
	}
}
