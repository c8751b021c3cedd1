package quorumread

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

const fleetRate = 3125

// newRelayNetwork returns a front end in domain 0 that has learned the network.
func newRelayNetwork(t *testing.T, serverCount int, adjust func(slot kv.Slot, member *testMember)) *testNetwork {
	n := newTestNetwork(t, serverCount)
	n.reader.SetRelayPolicy(RelayPolicy{IsEnabled: true, Interval: time.Millisecond})
	n.adjustMembers(func(slot kv.Slot, member *testMember) {
		if member.relayDelay = time.Millisecond; adjust != nil {
			adjust(slot, member)
		}
	})
	n.runLoad(fleetRate, 2*time.Second, 1<<20, nil)
	return n
}

func (n *testNetwork) adjustMembers(adjust func(slot kv.Slot, member *testMember)) {
	for server, member := range n.members {
		adjust(kv.Slot((server-1)%kv.GroupSize), member)
	}
}

// loadResult describes one period of load.
type loadResult struct {
	p99    time.Duration
	counts Counters
}

func (r loadResult) getShare(counters ...Counter) (share float64) {
	for _, counter := range counters {
		share += float64(r.counts[counter]) / float64(r.counts[CountLookups])
	}
	return share
}

func (n *testNetwork) measureLoad(duration time.Duration) loadResult {
	return n.measure(func() { n.runLoad(fleetRate, duration, 1<<20, nil) })
}

func (n *testNetwork) measure(runLoad func()) (result loadResult) {
	before, start := *n.reader.GetCounters(), len(n.lookups)
	runLoad()
	n.runFor(2 * time.Second)
	n.checkIdle()
	for counter, count := range n.reader.GetCounters() {
		result.counts[counter] = count - before[counter]
	}
	result.p99 = getP99(n.lookups[start:])
	n.t.Logf("%+v", result)
	return result
}

func TestRelayedLookupSendsOneRequestInsideItsDomain(t *testing.T) {
	n := newRelayNetwork(t, 600, func(slot kv.Slot, member *testMember) {
		if slot >= kv.Quorum {
			member.lossPercent = 100
		}
	})
	result := n.measureLoad(time.Second)
	require.Zero(t, result.getShare(CountReads, CountRelayHedges, CountProbes))
	n.adjustMembers(func(slot kv.Slot, member *testMember) {
		require.True(t, slot == 0 || member.relayDatagramCount == 0, "slot %d has relayed", slot)
	})
}

func TestFailedRelaysAreAvoidedAndUsedAgain(t *testing.T) {
	for name, attack := range map[string]testMember{
		"down": {lossPercent: 100}, "loss 50%": {lossPercent: 50}, "delay 50ms": {delay: 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			n := newRelayNetwork(t, 120, nil)
			n.attackSlots([]int{0, 1}, attack, true)
			require.Less(t, n.measureLoad(time.Second).p99, 20*time.Millisecond, "p99 at the onset")
			require.Less(t, n.measureLoad(2*time.Second).getShare(CountRelayHedges, CountReads), 0.1, "further requests per lookup")

			n.attackSlots(nil, attack, true)
			n.runLoad(fleetRate, 4*time.Second, 1<<20, nil)
			n.adjustMembers(func(_ kv.Slot, member *testMember) { member.relayDatagramCount = 0 })
			n.measureLoad(time.Second)
			n.adjustMembers(func(slot kv.Slot, member *testMember) {
				require.True(t, slot == 0 || member.relayDatagramCount == 0, "slot %d has relayed after the attack", slot)
			})
		})
	}
}

func TestLostRelayIsReplacedByOneMemberAndNotByThree(t *testing.T) {
	n := newRelayNetwork(t, 120, nil)
	n.attackSlots([]int{0}, testMember{lossPercent: 2}, true)
	result := n.measureLoad(time.Second)
	require.Positive(t, result.counts[CountRelayHedges])
	require.Zero(t, result.counts[CountReads])
}

func TestRefusingRelayIsReplacedAtOnce(t *testing.T) {
	n := newRelayNetwork(t, 20, nil)
	n.attackSlots([]int{0}, testMember{}, false)
	result := n.measureLoad(time.Second)
	require.Less(t, result.p99, 3*time.Millisecond)
	require.Less(t, result.getShare(CountRelayHedges), 0.2)
}

func TestSlowQuorumCausesNoHedges(t *testing.T) {
	n := newRelayNetwork(t, 120, nil)
	for _, server := range n.groups[0].Servers {
		n.members[server].relayDelay, n.members[server].reportsPending = 300*time.Millisecond, true
	}
	require.Zero(t, n.measureLoad(time.Second).getShare(CountRelayHedges, CountReads, CountProbes))

	n.adjustMembers(func(_ kv.Slot, member *testMember) { member.relayDelay, member.reportsPending = time.Hour, true })
	require.Less(t, n.measureLoad(100*time.Millisecond).p99, DefaultTimeout, "p99 when no relay ever responds")
}

func TestLookupSucceedsWhenMembersCannotReachEachOther(t *testing.T) {
	n := newRelayNetwork(t, 120, nil)
	n.adjustMembers(func(_ kv.Slot, member *testMember) { member.relayDelay = time.Hour })
	require.Less(t, n.measureLoad(time.Second).p99, 20*time.Millisecond)
}

func TestLookupAcrossSitesTakesOneWideAreaRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 250 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			n := newRelayNetwork(t, 120, func(slot kv.Slot, member *testMember) {
				if member.relayDelay = roundTrip; slot != 0 {
					member.delay = roundTrip
				}
			})
			result := n.measureLoad(time.Second)
			require.Less(t, result.p99, roundTrip+5*time.Millisecond)
			require.Zero(t, result.getShare(CountReads, CountRelayHedges))

			n.adjustMembers(func(slot kv.Slot, member *testMember) {
				if slot == 0 {
					member.lossPercent = 100
				}
			})
			n.measureLoad(2 * time.Second)
			require.Less(t, n.measureLoad(time.Second).p99, roundTrip+5*time.Millisecond, "p99 without the local members")
		})
	}
}

func TestRelayDelayFollowsASlowerNetwork(t *testing.T) {
	n := newRelayNetwork(t, 120, nil)
	n.adjustMembers(func(slot kv.Slot, member *testMember) {
		if member.relayDelay = 60 * time.Millisecond; slot != 0 {
			member.delay = 40 * time.Millisecond
		}
	})
	n.runLoad(fleetRate, 8*time.Second, 1<<20, nil)
	result := n.measureLoad(time.Second)
	require.Less(t, result.getShare(CountReads), 0.1)
}

func TestRelayIsReplacedAfterAPeriodOfLongDelays(t *testing.T) {
	n := newRelayNetwork(t, 120, nil)
	n.reader.forwarder.hedge.delay = 2 * DefaultTimeout
	n.attackSlots([]int{0}, testMember{lossPercent: 100}, true)
	token := n.startLookup(scenarioKey)
	n.runFor(2 * DefaultTimeout)
	require.NoError(t, n.lookups[token].Err)
}

func TestHotKeyIsPacedAndOtherKeysAreNot(t *testing.T) {
	const interval = 8 * time.Millisecond
	n := newRelayNetwork(t, 600, nil)
	n.reader.SetRelayPolicy(RelayPolicy{IsEnabled: true, Interval: interval})
	require.Less(t, n.measureLoad(time.Second).getShare(CountPaced), 0.01)

	_, group, _ := n.Route(makeTestKey(0))
	relay, start := n.members[group.Servers[0]], len(n.lookups)
	relay.relayDatagramCount = 0
	n.runLoad(1000, time.Second, 1, nil)
	n.runFor(time.Second)
	require.LessOrEqual(t, relay.relayDatagramCount, int(time.Second/interval)+paceBurstCount+1)
	require.Less(t, getP99(n.lookups[start:]), interval+2*time.Millisecond)
}

func TestRelayRespondsWithTheViewOfItsQuorum(t *testing.T) {
	n := newTestNetwork(t, 5)
	request := &Request{ID: 77, Operation: OperationRelay, Key: scenarioKey, SentAt: 5}
	require.False(t, n.reader.StartRelay(n.now, 0, request), "a process that is not a member must refuse")

	n.reader, n.groups[0].Epoch = NewReader(Config{Router: n, Output: n, LocalServer: 1}), 2
	n.reader.SetRelayPolicy(RelayPolicy{IsEnabled: true})
	n.setStates("fragment:5@9 fragment:5@9 fragment:5@9")
	n.setView(3, kv.View{Epoch: 2, CatalogVersion: 4, AsOf: 9}, true)
	n.runLookup("ABC")
	require.True(t, n.reader.StartRelay(n.now, 0, request))
	n.runFor(time.Second)
	n.setReachable("AB")
	require.True(t, n.reader.StartRelay(n.now, 0, request))
	n.runFor(2 * time.Second)
	n.setReachable("A")
	require.True(t, n.reader.StartRelay(n.now, 0, request))
	n.runFor(2 * time.Second)

	var statuses []Status
	for _, response := range n.relayResponses {
		if !response.IsNotice {
			statuses = append(statuses, response.Status)
		}
	}
	require.Equal(t, []Status{StatusOK, StatusUnavailable, StatusUnavailable}, statuses)
	expected := kv.Reply{View: kv.View{Epoch: 2, CatalogVersion: 4}, Record: kv.Record{Kind: kv.Full, Version: 5, Data: makeTestValue(5)}}
	expected.Applied = 9
	require.Equal(t, expected, n.relayResponses[0].Reply)
	require.Equal(t, request.ID, n.relayResponses[0].ID)
}

// runRelayLoad makes member A relay one read a millisecond, and returns the count of each status of its notices.
func (n *testNetwork) runRelayLoad(duration time.Duration) map[Status]int {
	n.relayResponses = nil
	for index := range int(duration / time.Millisecond) {
		require.True(n.t, n.reader.StartRelay(n.now, 0, &Request{ID: 1, Operation: OperationRelay, Key: makeTestKey(index)}))
		n.runFor(time.Millisecond)
	}
	counts := map[Status]int{}
	for _, response := range n.relayResponses {
		if response.IsNotice {
			counts[response.Status]++
		}
	}
	return counts
}

func TestRelayTellsAnOverloadedMemberFromAnUnreachableOne(t *testing.T) {
	newRelay := func() *testNetwork {
		n := newTestNetwork(t, 5)
		n.reader = NewReader(Config{Router: n, Output: n, LocalServer: 1})
		n.setReachable("ABC")
		n.runRelayLoad(time.Second)
		return n
	}
	n := newRelay()
	for ; n.members[3].delay < 200*time.Millisecond; n.members[3].delay += 10 * time.Millisecond {
		require.Zero(t, n.runRelayLoad(10 * time.Millisecond)[StatusUnavailable], "notices at a delay of %v", n.members[3].delay)
	}
	counts := n.runRelayLoad(time.Second)
	require.Zero(t, counts[StatusUnavailable])
	require.Greater(t, counts[StatusPending], 900)

	for _, lossPercent := range []int{100, 97} {
		n = newRelay()
		n.members[3].lossPercent = lossPercent
		require.Positive(t, n.runRelayLoad(2 * minSilenceLimit)[StatusUnavailable], "notices at a loss of %d%%", lossPercent)
	}
}

func TestRelayNeedsOneTimeoutWhenTwoPartnersFail(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.reader = NewReader(Config{Router: n, Output: n, LocalServer: 3})
	n.setReachable("ABC")
	require.True(t, n.reader.StartRelay(n.now, 0, &Request{ID: 1, Operation: OperationRelay, Key: scenarioKey}))
	n.runFor(initialHedgeDelay * 3 / 2)
	require.Equal(t, StatusOK, n.relayResponses[len(n.relayResponses)-1].Status)
}

func TestRelayedResultKeepsCatalogVersionEpochAndLoss(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.reader.SetRelayPolicy(RelayPolicy{IsEnabled: true})
	n.setView(1, kv.View{Epoch: 1, CatalogVersion: 4, AsOf: 9}, true)
	n.members[1].hasLostRecords = true
	var reportedEpoch kv.Epoch
	n.onStaleRoute = func(_ kv.ServerID, epoch kv.Epoch) { reportedEpoch = epoch }
	actual := n.runLookup("A")
	require.ErrorIs(t, actual.Err, kv.ErrMayBeLost)
	require.EqualValues(t, 4, actual.CatalogVersion)
	require.EqualValues(t, 1, reportedEpoch)
}

func TestMembersChooseEachOther(t *testing.T) {
	for _, healthy := range []kv.SlotSet{kv.AllSlots, 0b11101, 0b10101} {
		var choices [kv.GroupSize]kv.SlotSet
		for slot := range healthy.All {
			choices[slot] = new(Reader).chooseMembers(&route{local: kv.MakeSlotSet(slot)}, &ranking{healthy: healthy}, kv.AllSlots, kv.Quorum)
		}
		for slot := range healthy.All {
			for partner := range choices[slot].All {
				require.True(t, choices[partner].Contains(slot), "healthy %05b: choices %05b", healthy, choices)
			}
		}
	}
}

func TestShardWithoutQuorumLeavesCapacityForOthers(t *testing.T) {
	n := newTestNetwork(t, 600)
	_, group, _ := n.Route(makeTestKey(0))
	for _, server := range group.Servers {
		n.members[server].lossPercent = 100
	}
	n.runLoad(2*MaxLookups, 900*time.Millisecond, 1, nil)
	require.Less(t, n.reader.GetLookupCount(), MaxLookups/2)
}

func TestTooLargeFromAnEarlierRelayStartsTheDirectRead(t *testing.T) {
	n := newRelayNetwork(t, 120, nil)
	n.adjustMembers(func(_ kv.Slot, member *testMember) { member.lossPercent = 100 })
	n.startLookup(makeTestKey(1))
	counters := n.reader.GetCounters()
	*counters = Counters{}
	for counters[CountRelayHedges] == 0 {
		n.runFor(time.Millisecond)
	}
	require.Zero(t, counters[CountRelayFallbacks])
	r := n.reader.reads.active[0]
	n.reader.HandleResponse(n.now, r.attempts[0].getPeer().server, &Response{ID: r.id | forwardBit, Status: StatusTooLarge})
	require.EqualValues(t, 1, counters[CountRelayFallbacks])
}
