package quorum

import (
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/model"
)

func TestCongestedNetworkKeepsItsGoodputAndRecovers(t *testing.T) {
	const capacity, duration = 1500, 10 * time.Second
	n := newTestNetwork(t, 600)
	n.linkInterval = time.Second / (capacity * model.Quorum)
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
