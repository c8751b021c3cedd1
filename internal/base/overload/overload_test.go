package overload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestLevelIsTheDecayingMaximum(t *testing.T) {
	meter, now := new(Meter), time.Unix(1_000_000, 0)
	meter.Record(2*TargetDelay, now)
	meter.Record(TargetDelay, now)
	require.EqualValues(t, 2, meter.GetLevel(now))
	require.EqualValues(t, 1, meter.GetLevel(now.Add(decayTime)))
	meter.Record(time.Hour, now)
	require.Zero(t, meter.GetLevel(now.Add(time.Second)))
	require.Zero(t, meter.GetLevel(now.Add(-time.Hour)))
}

func TestBackgroundPauseFollowsTheLatenessUpToALimit(t *testing.T) {
	for lateness, expected := range map[time.Duration]time.Duration{0: 0, idleLateness: 0, 2 * idleLateness: 10, time.Hour: maxPauseFactor} {
		require.Equal(t, expected*time.Millisecond, GetBackgroundPause(time.Millisecond, lateness), "lateness %v", lateness)
	}
}

func TestPausesOfConcurrentStepsAddUp(t *testing.T) {
	const stepCount = 8
	for lateness, expected := range map[time.Duration]time.Duration{0: 0, time.Second: (stepCount - 1) * maxPauseFactor * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			pacer, start := &Pacer{GetLateness: func() time.Duration { return lateness }}, time.Now()
			var steps errgroup.Group
			for range stepCount {
				steps.Go(func() error { return pacer.WaitForStep(t.Context(), time.Millisecond) })
			}
			require.NoError(t, steps.Wait())
			require.Equal(t, expected, time.Since(start), "lateness %v", lateness)
		})
	}
}
