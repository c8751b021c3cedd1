package bootclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEstimateIsNeverBehindAnEarlierRead(t *testing.T) {
	for range 10_000 {
		earlier := Read()
		require.GreaterOrEqual(t, Estimate(), earlier)
	}
}

func TestEstimateAdvancesWithoutARead(t *testing.T) {
	earlier := Read()
	time.Sleep(5 * time.Millisecond)
	require.GreaterOrEqual(t, Estimate()-earlier, 5*time.Millisecond)
}

// A suspension advances the wall clock and the boot time, but not the monotonic clock.
func TestEstimateNoticesASuspension(t *testing.T) {
	now, bootTime := time.Now(), Read()
	lastReading.Store(&reading{instant: now, wallTime: now.Add(-time.Hour).UnixNano(), bootTime: bootTime - time.Hour})
	require.GreaterOrEqual(t, Estimate(), bootTime)
}

func BenchmarkRead(b *testing.B) {
	for b.Loop() {
		Read()
	}
}

func BenchmarkEstimate(b *testing.B) {
	for b.Loop() {
		Estimate()
	}
}
