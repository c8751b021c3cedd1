package quorumread

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// The queue exceeds the timeout before a quorum has shown the congestion. That of a stall also looks like a longer path.
func TestQueueBeyondTheTimeoutDrainsDuringTheOverload(t *testing.T) {
	const capacity = 1500
	for rate, stall := range map[int]time.Duration{6 * capacity: 0, 3 * capacity: 200 * time.Millisecond, 2000: 400 * time.Millisecond} {
		n := newTestNetwork(t, 600)
		n.runLoad(100, time.Second, 1<<20, nil)
		n.linkInterval, n.linkFreeAt = time.Second/(capacity*kv.Quorum), n.now.Add(stall)
		n.runLoad(rate, 4*time.Second, 1<<20, nil)
		start := len(n.lookups)
		n.runLoad(rate, 2*time.Second, 1<<20, nil)
		n.runFor(2 * DefaultTimeout)
		n.checkIdle()
		require.Greater(t, (2*rate-countFailures(n.lookups[start:]))/2, capacity*8/10, "goodput at rate %d after a stall of %v", rate, stall)
	}
}

func TestLateMembersAndAPauseLeaveTheWindowOpen(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.members[1].delay, n.members[2].delay = 800*time.Millisecond, 800*time.Millisecond
	for server := range kv.ServerID(kv.Quorum) {
		n.members[server+3].delay = 100 * time.Millisecond
	}
	n.runLoad(1500, 2*time.Second, 1<<20, nil)
	require.Equal(t, makeCongestionWindow().halfReadCount, n.reader.window.halfReadCount, "with two late members")
	n.now = n.now.Add(2 * time.Second)
	n.reader.Tick(n.now)
	n.runFor(DefaultTimeout)
	require.Equal(t, makeCongestionWindow().halfReadCount, n.reader.window.halfReadCount, "after a pause")
}

func TestDistanceIsNotCongestion(t *testing.T) {
	// Within the promised latency nothing is shed; beyond it, nothing once the window has adapted.
	for delay, adaptation := range map[time.Duration]time.Duration{180 * time.Millisecond: 0, 250 * time.Millisecond: 0,
		300 * time.Millisecond: 8 * time.Second} {
		n := newTestNetwork(t, 5)
		n.runLoad(1500, time.Second, 1<<20, nil)
		for _, member := range n.members {
			member.delay = delay
		}
		n.runLoad(1500, adaptation, 1<<20, nil)
		start := len(n.lookups)
		n.runLoad(1500, 2*time.Second, 1<<20, nil)
		n.runFor(2 * time.Second)
		if p99 := getP99(n.lookups[start:]); p99 > delay+10*time.Millisecond {
			t.Errorf("delay %v: p99 = %v, expected at most 10ms more", delay, p99)
		}
	}
}

// countFailuresAfterStep returns the number of lookups that fail if every delay changes from initial to final at once.
func countFailuresAfterStep(t *testing.T, initial, final time.Duration) int {
	n := newTestNetwork(t, 5)
	for _, delay := range []time.Duration{initial, final, final, final, final} {
		for _, member := range n.members {
			member.delay = delay
		}
		n.runLoad(1500, time.Second, 1<<20, nil)
	}
	n.runFor(2 * DefaultTimeout)
	return countFailures(n.lookups)
}

func countFailures(lookups []testLookup) int {
	return len(slices.DeleteFunc(slices.Clone(lookups), func(lookup testLookup) bool { return lookup.isDone && lookup.Err == nil }))
}

func TestStepInLatencyShedsNoLookup(t *testing.T) {
	for _, initial := range []time.Duration{0, 50 * time.Millisecond, 250 * time.Millisecond} {
		for _, final := range []time.Duration{320 * time.Millisecond, 520 * time.Millisecond} {
			require.Zero(t, countFailuresAfterStep(t, initial, final), "failed lookups after a step from %v to %v", initial, final)
		}
	}
}

// A command reads hundreds of keys at once, and fails if one read is shed.
func TestReadsWithALongTimeoutWaitForTheWindow(t *testing.T) {
	for timeout, expected := range map[time.Duration]error{DefaultTimeout: kv.ErrOverloaded, 10 * time.Second: nil} {
		n := newTestNetwork(t, 5)
		n.reader.config.Timeout = timeout
		n.reader.window.halfReadCount = 2 * minCongestionWindow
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
