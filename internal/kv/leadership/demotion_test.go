package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// runWindows gives d windowCount windows with that queueing to two partners whose own delay is 5 ms, and returns the time after them.
func runWindows(d *Demotion, now time.Duration, windowCount int, queueing time.Duration, isComparable bool) time.Duration {
	for range windowCount {
		now += time.Second * windowPercent / 100
		for server := range kv.ServerID(2) {
			d.RecordLoad(server, Load{Delay: 5 * time.Millisecond}, now)
			d.AddSample(server, queueing)
		}
		d.Update(now, 0, isComparable)
	}
	return now
}

func TestDemotionDurationDoublesAndResets(t *testing.T) {
	d, now := NewDemotion(time.Second), time.Duration(0)
	for _, step := range []struct{ idleMinutes, expectedMinutes time.Duration }{{0, 1}, {1, 2}, {1, 4}, {1, 8}, {1, 16}, {1, 16}, {16, 1}} {
		now = runWindows(d, now+step.idleMinutes*time.Minute, 1, 0, true)
		now = runWindows(d, now, slowWindowCount, 100*time.Millisecond, true) + step.expectedMinutes*time.Minute
		require.True(t, d.IsDemoted(now-1))
		require.False(t, d.IsDemoted(now))
	}
}

func TestNoDemotionBelowTheMinimumDelayOrWithOtherWork(t *testing.T) {
	d := NewDemotion(time.Second)
	now := runWindows(d, 0, 20, 25*time.Millisecond, true)
	now = runWindows(d, now, 20, time.Second, false)
	require.False(t, d.IsDemoted(now))
}
