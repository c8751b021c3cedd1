package quorumread

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// runLoad starts lookups at a fixed rate in virtual time. It calls change every 200 ms.
func (n *testNetwork) runLoad(rate int, duration time.Duration, keyCount int, change func()) {
	interval := time.Second / time.Duration(rate)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += interval {
		if change != nil && elapsed%(200*time.Millisecond) == 0 {
			change()
		}
		n.startLookup(makeTestKey(n.random.IntN(keyCount)))
		n.runFor(interval)
	}
}

// getP99 counts a failed lookup as one hour.
func getP99(lookups []testLookup) time.Duration {
	latencies := make([]time.Duration, len(lookups))
	for i, lookup := range lookups {
		if latencies[i] = lookup.latency; lookup.Err != nil || !lookup.isDone {
			latencies[i] = time.Hour
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// attackSlots applies attack to every server of two failure domains, and restores the others.
func (n *testNetwork) attackSlots(slots []int, attack testMember, isServing bool) {
	for server, member := range n.members {
		isAttacked := slices.Contains(slots, int(server-1)%kv.GroupSize)
		member.lossPercent, member.delay = 0, 0
		if isAttacked {
			member.lossPercent, member.delay = attack.lossPercent, attack.delay
		}
		n.setView(server, kv.View{AsOf: 1}, isServing || !isAttacked)
	}
}

func TestTailLatencyUnderAttack(t *testing.T) {
	attacks := map[string]testMember{
		"down": {lossPercent: 100}, "loss 50%": {lossPercent: 50}, "loss 20%": {lossPercent: 20}, "loss 5%": {lossPercent: 5},
		"delay 20ms": {delay: 20 * time.Millisecond}, "delay 2s": {delay: 2 * time.Second}, "not serving": {},
	}
	for _, fleet := range []struct{ serverCount, rate int }{{5, 100}, {5, 5000}, {50, 2000}, {600, 3125}} {
		for name, attack := range attacks {
			for _, isMoving := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d servers/%d per second/%s/moving=%v", fleet.serverCount, fleet.rate, name, isMoving),
					func(t *testing.T) {
						t.Parallel()
						n := newTestNetwork(t, fleet.serverCount)
						slots := []int{1, 2}
						change := func() {
							if isMoving {
								slots = n.random.Perm(kv.GroupSize)[:2]
							}
							n.attackSlots(slots, attack, name != "not serving")
						}
						n.runLoad(fleet.rate, 4*time.Second, 1<<20, change)
						before := *n.reader.GetCounters()
						n.runLoad(fleet.rate, 4*time.Second, 1<<20, change)
						n.runFor(3 * time.Second)
						n.checkIdle()
						after := n.reader.GetCounters()
						lookupCount := float64(after[CountLookups] - before[CountLookups])
						readsPerLookup := float64(after[CountReads]-before[CountReads]) / lookupCount
						t.Logf("p99 %v, reads per lookup %.2f, probes per lookup %.2f", getP99(n.lookups), readsPerLookup,
							float64(after[CountProbes]-before[CountProbes])/lookupCount)
						if p99 := getP99(n.lookups); p99 > 20*time.Millisecond || after[CountNoQuorum]+after[CountShed] != 0 {
							t.Errorf("p99 = %v, counters = %v; expected at most 20ms and no failure", p99, after)
						}
						if readsPerLookup > 3.3 {
							t.Errorf("reads per lookup = %.2f, expected at most 3.3", readsPerLookup)
						}
					})
			}
		}
	}
}

func TestRetransmissionRecoversLossAmongSurvivors(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.setReachable("ABC")
	for server := range kv.ServerID(3) {
		n.members[server+1].lossPercent = 3
	}
	n.runLoad(5000, 4*time.Second, 1<<20, nil)
	n.runFor(time.Second)
	if p99, counters := getP99(n.lookups), n.reader.GetCounters(); p99 > 10*time.Millisecond ||
		counters[CountReads]*10 > counters[CountLookups]*33 {
		t.Errorf("p99 = %v, counters = %v; expected at most 10ms and 3.3 reads per lookup", p99, counters)
	}
}

func TestSurvivorsShareTheLoad(t *testing.T) {
	for _, reachable := range []string{"ABCDE", "ABCE"} {
		n := newTestNetwork(t, 5)
		n.setReachable(reachable)
		n.runLoad(5000, 2*time.Second, 1<<20, nil)
		for server, member := range n.members {
			if limit := len(n.lookups) * kv.Quorum * 11 / 10 / len(reachable); member.readCount > limit {
				t.Errorf("reachable %s: server %d served %d reads, expected at most %d", reachable, server, member.readCount, limit)
			}
		}
	}
}

func TestHedgeDelayAdaptsToSlowNetwork(t *testing.T) {
	n := newTestNetwork(t, 5)
	for _, member := range n.members {
		member.delay = 40 * time.Millisecond
	}
	n.runLoad(1000, time.Second, 1<<20, nil)
	before := n.reader.GetCounters()[CountReads]
	n.runLoad(1000, time.Second, 1<<20, nil)
	if count := n.reader.GetCounters()[CountReads] - before; count > 3010 {
		t.Errorf("reads for 1000 lookups = %d, expected at most 3010", count)
	}
}

func TestHedgeDelayFallsAfterAPeriodOfLongDelays(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.attackSlots([]int{0, 1, 2, 3, 4}, testMember{delay: 250 * time.Millisecond}, true)
	n.runLoad(100, 4*time.Second, 1<<20, nil)
	n.runFor(2 * time.Second)
	n.attackSlots(nil, testMember{}, true)
	n.runLoad(1000, time.Second, 1<<20, nil)
	if delay := n.reader.hedge.delay; delay != minHedgeDelay {
		t.Errorf("hedge delay = %v, expected %v", delay, minHedgeDelay)
	}
}

func TestReadsSucceedAfterAPeriodOfLongDelays(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.attackSlots([]int{0, 1, 2, 3, 4}, testMember{delay: 800 * time.Millisecond}, true)
	n.runLoad(10, 10*time.Second, 1<<20, nil)
	n.runFor(2 * time.Second)
	n.attackSlots(nil, testMember{}, true)
	n.runLookup("A")
	for _, reachable := range []string{"ABC", "CDE", "ABD"} {
		if actual := n.runLookup(reachable); actual.Err != nil {
			t.Errorf("lookup through %s: %v", reachable, actual.Err)
		}
	}
}

func TestStallOfTheFrontEndDoesNotDelayLaterHedges(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.runLoad(1000, time.Second, 1<<20, nil)
	n.startLookup(scenarioKey)
	n.reader.Flush(n.now)
	n.now = n.now.Add(500 * time.Millisecond)
	n.runFor(time.Millisecond)
	if delay := n.reader.hedge.delay; delay > 2*minHedgeDelay {
		t.Errorf("hedge delay = %v, expected at most %v", delay, 2*minHedgeDelay)
	}
}

func TestLongOutageCostsFewProbes(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.setReachable("ABC")
	n.runLoad(fleetRate, 4*time.Second, 1<<20, nil)
	if count := n.measureLoad(2 * time.Second).counts[CountProbes]; count > 10 {
		t.Errorf("probe count = %d, expected at most 10", count)
	}
}

func TestTimeoutsOfAFailingReadBecomeRare(t *testing.T) {
	n, timeoutCount := newTestNetwork(t, 5), 0
	n.onStaleRoute = func(kv.ServerID, kv.Epoch) { timeoutCount++ }
	if n.runLookup("AB"); timeoutCount == 0 || timeoutCount > 25 {
		t.Errorf("timeout count = %d, expected 1 to 25", timeoutCount)
	}
}

func TestFirstReadLearnsALongRoundTrip(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.attackSlots([]int{0, 1, 2, 3, 4}, testMember{delay: 250 * time.Millisecond}, true)
	n.runLookup("ABCDE")
	before := n.reader.GetCounters()[CountReads]
	if n.runLookup("ABCDE"); n.reader.GetCounters()[CountReads]-before != kv.Quorum {
		t.Errorf("counters = %v, expected %d reads for the second lookup", n.reader.GetCounters(), kv.Quorum)
	}
}

func TestReadsUseTheThreeNearestSites(t *testing.T) {
	delays := [kv.GroupSize]time.Duration{0, 100 * time.Millisecond, 20 * time.Millisecond, 250 * time.Millisecond, 60 * time.Millisecond}
	for _, serverCount := range []int{5, 600} {
		n := newTestNetwork(t, serverCount)
		n.adjustMembers(func(slot kv.Slot, member *testMember) { member.delay = delays[slot] })
		n.runLoad(fleetRate, 2*time.Second, 1<<20, nil)
		if p99 := n.measureLoad(2 * time.Second).p99; p99 > 62*time.Millisecond {
			t.Errorf("%d servers: p99 = %v, expected at most 62ms", serverCount, p99)
		}
	}
}

func TestOneHedgeSufficesAcrossSites(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	for failedSlot := 1; failedSlot < kv.GroupSize-1; failedSlot++ {
		// A member uses only its neighbors, so it does not know that another member has failed too.
		n := newTestNetwork(t, 5)
		n.reader = NewReader(Config{Router: n, Output: n, LocalServer: 1})
		n.attackSlots([]int{1, 2, 3, 4}, testMember{delay: roundTrip}, true)
		n.runLoad(1000, time.Second, 1<<20, nil)
		n.members[kv.ServerID(failedSlot+1)].lossPercent, n.members[kv.ServerID(failedSlot+2)].lossPercent = 100, 100
		if p99 := n.measureLoad(time.Second).p99; p99 > 4*roundTrip {
			t.Errorf("slots from %d failed: p99 = %v, expected at most %v", failedSlot, p99, 4*roundTrip)
		}
	}
}

func TestServiceResumesAfterQuorumLoss(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.setReachable("AB")
	n.runLoad(5000, 3*time.Second, 1<<20, nil)
	if counters := n.reader.GetCounters(); counters[CountReads] > 6*counters[CountLookups] || counters[CountNoQuorum] == 0 {
		t.Errorf("counters = %v, expected failures and at most 6 reads per lookup", counters)
	}
	n.setReachable("ABE")
	n.runLoad(5000, 200*time.Millisecond, 1<<20, nil)
	start := len(n.lookups)
	n.runLoad(5000, time.Second, 1<<20, nil)
	n.runFor(2 * time.Second)
	n.checkIdle()
	if p99 := getP99(n.lookups[start:]); p99 > 5*time.Millisecond {
		t.Errorf("p99 from 200ms after the return = %v, expected at most 5ms", p99)
	}
}

func TestGraduallySlowerMembersAreAvoided(t *testing.T) {
	n := newTestNetwork(t, 5)
	for delay := time.Duration(0); delay < 50*time.Millisecond; delay += time.Millisecond / 2 {
		n.members[1].delay, n.members[2].delay = delay, delay
		n.runLoad(5000, 40*time.Millisecond, 1<<20, nil)
	}
	n.runFor(time.Second)
	if p99 := getP99(n.lookups); p99 > 5*time.Millisecond {
		t.Errorf("p99 = %v, expected at most 5ms", p99)
	}
}

func TestSuspectedSurvivorsRankBeforeDomainsThatAreDown(t *testing.T) {
	n := newTestNetwork(t, 60)
	n.attackSlots([]int{0, 1}, testMember{lossPercent: 100}, true)
	n.runLoad(3125, time.Second, 1<<20, nil)
	n.reader.domains[2].recordTimeout(n.now)
	start := len(n.lookups)
	n.runLoad(3125, 50*time.Millisecond, 1<<20, nil)
	n.runFor(time.Second)
	if p99 := getP99(n.lookups[start:]); p99 >= minHedgeDelay {
		t.Errorf("p99 = %v, expected less than the hedge delay of %v", p99, minHedgeDelay)
	}
}

func TestLocalWriteBackDoesNotEndReadsFromAllSites(t *testing.T) {
	n, _ := newHintNetwork(t)
	n.runLoad(1000, 3*time.Second, 1<<20, nil)
	n.setStates("fragment:16@20 full:21@21 full:21@21 full:21@21 full:21@21")
	token := n.startLookup(scenarioKey)
	n.runFor(100 * time.Millisecond)
	if lookup := n.lookups[token]; lookup.Version != 21 || n.reader.GetCounters()[CountWriteBacks] == 0 {
		t.Fatalf("lookup = %+v, expected version 21 after a write-back", lookup)
	}
	n.members[2].lossPercent, n.members[5].lossPercent = 100, 100
	if p99 := n.measureLoad(200 * time.Millisecond).p99; p99 > 42*time.Millisecond {
		t.Errorf("p99 after the loss of both neighbors = %v, expected one round trip of 40ms", p99)
	}
}

// A and B are asked before they apply version 21, and C after it has. D and E are down.
func TestLaterRepliesReplaceTheWriteBack(t *testing.T) {
	const farthest = 70 * time.Millisecond
	// The reply of B to the second lookup arrives before that of C to the first, or during the write-back.
	for _, delay := range []time.Duration{10 * time.Millisecond, 35 * time.Millisecond} {
		n, _ := newHintNetwork(t)
		n.members[3].delay, n.members[4].lossPercent, n.members[5].lossPercent = farthest, 100, 100
		n.runLoad(1000, 3*time.Second, 1<<20, nil)
		n.runFor(time.Second)
		n.setStates("fragment:16@20 fragment:16@20 full:21@21")
		token := n.startLookup(scenarioKey)
		n.runFor(delay)
		n.setStates("full:21@21 full:21@21")
		n.startLookup(makeTestKey(7))
		n.runFor(time.Second)
		if lookup := n.lookups[token]; lookup.Version != 21 || lookup.latency > farthest+7*time.Millisecond {
			t.Errorf("second lookup after %v: version %d after %v, expected 21 after one round trip", delay, lookup.Version, lookup.latency)
		}
		n.checkIdle()
	}
}

// Across sites a hedge exceeds the promised latency, so a lossy member must not return to use while its losses last.
func TestLossyMembersStayAvoidedAcrossSites(t *testing.T) {
	const roundTrip, rate = 80 * time.Millisecond, 3000
	for _, lossPercent := range []int{10, 30, 60} {
		n := newTestNetwork(t, kv.GroupSize)
		for _, member := range n.members {
			member.delay = roundTrip
		}
		n.runLoad(rate, 4*time.Second, 1<<20, nil)
		n.members[1].lossPercent, n.members[2].lossPercent = lossPercent, lossPercent
		n.runLoad(rate, 3*time.Second, 1<<20, nil)
		firstIndex := len(n.lookups)
		n.runLoad(rate, 20*time.Second, 1<<20, nil)
		endIndex := len(n.lookups)

		n.members[1].lossPercent, n.members[2].lossPercent = 0, 0
		n.runLoad(rate, 10*time.Second, 1<<20, nil)
		if p99 := getP99(n.lookups[firstIndex:endIndex]); p99 > roundTrip*3/2 {
			t.Errorf("p99 with %d%% loss = %v, expected one round trip of %v", lossPercent, p99, roundTrip)
		}
		if n.reader.peers[1].unhealthySince != 0 || n.reader.peers[2].unhealthySince != 0 {
			t.Errorf("a member is unhealthy 10 s after its loss of %d%% has ended, expected none", lossPercent)
		}
	}
}
