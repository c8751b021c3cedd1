package quorumread

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestCongestedNetworkKeepsItsGoodputAndRecovers(t *testing.T) {
	const capacity, duration = 1500, 10 * time.Second
	n := newTestNetwork(t, 600)
	n.linkInterval = time.Second / (capacity * kv.Quorum)
	n.runLoad(3*capacity, duration, 1<<20, nil)
	n.runLoad(capacity/2, time.Second, 1<<20, nil)
	correctCount := 0
	for _, lookup := range n.lookups[:3*capacity*duration/time.Second] {
		if lookup.isDone && lookup.Err == nil {
			correctCount++
		}
	}
	if goodput := float64(correctCount) / duration.Seconds(); goodput < 0.8*capacity {
		t.Errorf("goodput = %.0f per second, expected at least 80%% of %d", goodput, capacity)
	}
	start := len(n.lookups)
	n.runLoad(capacity/2, time.Second, 1<<20, nil)
	n.runFor(2 * time.Second)
	n.checkIdle()
	if p99 := getP99(n.lookups[start:]); p99 > 5*time.Millisecond {
		t.Errorf("p99 from 1 s after the overload = %v, expected at most 5ms", p99)
	}
}

func TestDistanceIsNotCongestion(t *testing.T) {
	for _, delay := range []time.Duration{180 * time.Millisecond, 250 * time.Millisecond, 300 * time.Millisecond, 320 * time.Millisecond, 380 * time.Millisecond} {
		// The distance is there when the traffic starts, or appears under load.
		for _, nearDuration := range []time.Duration{0, time.Second} {
			n := newTestNetwork(t, 5)
			n.runLoad(1500, nearDuration, 1<<20, nil)
			for _, member := range n.members {
				member.delay = delay
			}
			start := len(n.lookups)
			n.runLoad(1500, 4*time.Second, 1<<20, nil)
			n.runFor(2 * time.Second)
			hasFailure := slices.ContainsFunc(n.lookups, func(lookup testLookup) bool { return lookup.Err != nil })
			require.False(t, hasFailure, "failed lookups at %v, after %v nearby", delay, nearDuration)
			require.LessOrEqual(t, getP99(n.lookups[start:]), delay+10*time.Millisecond)
		}
	}
}

// A command reads hundreds of keys at once, and fails if one read is shed.
func TestReadsWithALongTimeoutWaitForTheWindow(t *testing.T) {
	for timeout, expected := range map[time.Duration]error{DefaultTimeout: kv.ErrOverloaded, 10 * time.Second: nil} {
		n := newTestNetwork(t, 5)
		n.reader.config.Timeout = timeout
		closed := ratelimit.Window{Size: minCongestionWindow, MinSize: minCongestionWindow, MaxSize: MaxLookups}
		n.reader.window, n.reader.limitedAt = congestionWindow{Window: closed, limitedAt: n.now}, n.now
		for _, member := range n.members {
			member.delay = 50 * time.Millisecond
		}
		for index := range 512 {
			n.startLookup(makeTestKey(index))
		}
		n.runFor(timeout)
		n.checkIdle()
		require.Equal(t, expected, n.lookups[511].Err, "error of the last read with timeout %v", timeout)
	}
}

func TestOverloadedGroupCostsAnotherNoLookup(t *testing.T) {
	n := newTestNetwork(t, 2*kv.GroupSize)
	overloaded := kv.Group{Servers: [kv.GroupSize]kv.ServerID{1, 2, 3, 4, 5}}
	n.groups = []kv.Group{overloaded, {Servers: [kv.GroupSize]kv.ServerID{6, 7, 8, 9, 10}}}
	const capacity, duration = 300, 6 * time.Second
	for _, server := range overloaded.Servers {
		n.members[server].serviceTime = time.Second / (capacity * kv.Quorum / kv.GroupSize)
	}
	correctCount := 0
	for index := range int(duration / (500 * time.Microsecond)) {
		n.startLookup(makeTestKey(index))
		n.runFor(500 * time.Microsecond)
	}
	n.runFor(2 * time.Second)
	for index, lookup := range n.lookups {
		if _, group, _ := n.Route(makeTestKey(index)); group != overloaded {
			require.NoError(t, lookup.Err, "lookup %d", index)
		} else if lookup.Err == nil && index >= len(n.lookups)*2/3 {
			correctCount++
		}
	}
	require.Greater(t, float64(correctCount), 0.7*capacity*duration.Seconds()/3, "correct answers in the last third")
}

func TestFindQuorumDelay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var delays [kv.GroupSize]time.Duration
		for slot := range delays {
			delays[slot] = time.Duration(random.IntN(6))
		}
		require.Equal(t, slices.Sorted(slices.Values(delays[:]))[kv.Quorum-1], findQuorumDelay(delays), "delays %v", delays)
	}
}
