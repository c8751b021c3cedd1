// Each fleet runs in one goroutine, so the race detector would only multiply the duration of these tests.

//go:build !race

package celllease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countServingSites returns the number of cells for which isServing is true.
func (f *fleet) countServingSites() (count int) {
	for site := 1; site < len(f.roundTrips); site++ {
		if f.isServing(site) {
			count++
		}
	}
	return count
}

func TestMovingCutOffLeavesTwoThirdsOfTheCellsServing(t *testing.T) {
	t.Parallel()
	for _, cellCount := range []int{3, 9} {
		f := newFleet(t, 5, 10, slices.Repeat([]time.Duration{80 * millisecond}, cellCount)...)
		for round := range 5 * cellCount {
			site := 1 + round%cellCount
			f.cutOff[site] = true
			f.runFor(6 * time.Second)
			require.GreaterOrEqual(t, f.countServingSites(), cellCount*2/3, "round %d with %d cells", round, cellCount)
			f.cutOff[site] = false
		}
		f.runFor(time.Minute)
		require.Equal(t, cellCount*2/3, f.countServingSites(), "the other cells keep their delay")
	}
}

func TestSlowGroupKeepsItsDelayBesideADeadCell(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 5, 20*millisecond, 20*millisecond, 20*millisecond)
	servers := f.plan.Groups[0].Servers
	f.cutOff[3], f.slow[servers] = true, true
	for _, expectedSeconds := range []float64{2, 8, 32} {
		f.runUntil(time.Minute, func() bool { return f.plan.IsSuspended(servers) && len(f.plan.Revoked) == 0 })
		require.InDelta(t, expectedSeconds, f.runUntil(time.Hour, func() bool { return !f.plan.IsSuspended(servers) }).Seconds(), 0.3)
	}
}

func TestLeasesReturnAtOnceAfterTheLossOfMostWitnesses(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 700*millisecond; phase += 100 * millisecond {
		f := newWorldwideFleet(t)
		f.runFor(phase)
		for _, members := range f.plan.WitnessSets[0].Groups[1:4] {
			f.cutOff[f.getServer(members[0]).site] = true
		}
		var lapse time.Duration
		for range 1000 {
			if f.runFor(10 * millisecond); f.countServingSites() < 3 {
				lapse += 10 * millisecond
			}
		}
		t.Logf("a running cell had no lease for %v", lapse)
		require.Less(t, lapse, 1500*millisecond)
		require.Len(t, f.plan.WitnessSets, 2)

		clear(f.cutOff)
		f.runUntil(15*time.Second, func() bool { return len(f.plan.WitnessSets) == 1 && f.countServingSites() == 6 })
	}
}

func TestCutOffCoreKeepsItsWitnesses(t *testing.T) {
	t.Parallel()
	f := newWorldwideFleet(t)
	expected := f.plan.WitnessSets
	f.cutOff[coreSite] = true
	f.runFor(10 * time.Second)
	require.Equal(t, expected, f.plan.WitnessSets)
}
