package quorumread

import (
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
