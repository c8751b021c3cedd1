package cellmember

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestSweepOfAPurgedZonePausesForLookups(t *testing.T) {
	const pause = time.Millisecond
	f := newFillFleet(t, 1, 10, 10_000)
	m, stepCount := f.members[1], 0
	m.options.GetBackgroundPause = func(time.Duration) time.Duration {
		stepCount++
		return pause
	}
	getLiveSize := func() (size int) {
		for _, r := range m.replicas {
			size += r.table.GetLiveSize()
		}
		return size
	}
	fullSize := getLiveSize()
	m.purgeZone(kv.ZoneID(2))
	for range 100 {
		require.Equal(t, f.now+pause, m.Flush())
	}
	require.Equal(t, 1, stepCount, "a message must not start a step during the pause")
	require.Greater(t, getLiveSize(), fullSize*9/10)

	for range 1000 {
		f.now += pause
		m.Flush()
	}
	require.Zero(t, getLiveSize())
}
