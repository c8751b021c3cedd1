// Each fleet runs in one goroutine, so the race detector would only multiply the duration of these tests.

//go:build !race

package celllease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// cutOffUntilRevoked cuts the first cell off cutCount times, each time after its return. Its link is intact afterwards.
func (f *fleet) cutOffUntilRevoked(cutCount int) {
	f.t.Helper()
	for range cutCount {
		f.runUntil(time.Hour, func() bool { return f.isServing(1) })
		f.cutOff[1] = true
		f.runUntil(time.Minute, func() bool { return f.plan.IsSuspended(f.plan.Groups[0].Servers) && len(f.plan.Revoked) == 0 })
		f.cutOff[1] = false
	}
}

// A process of kv.Format4 cannot decode a recoveryReport, so only the standbys' own observations count there.
func TestReturnDelayOutlastsChangesOfTheRevoker(t *testing.T) {
	t.Parallel()
	for _, format := range []kv.Format{kv.Format4, kv.Format5} {
		f := newFleet(t, 5, 5, 20*millisecond, 20*millisecond)
		f.format = format
		f.cutOffUntilRevoked(3)
		for range 5 {
			f.runFor(6 * time.Second)
			f.revokerID = f.revokerID%kv.GroupSize + 1
		}
		require.False(t, f.isServing(1), "format %d", format)
		f.runUntil(4*time.Second, func() bool { return f.isServing(1) })
	}
}

func TestReturnDelayOutlastsARollingRestartOfTheCore(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 5, 20*millisecond, 20*millisecond)
	f.cutOffUntilRevoked(3)
	for _, s := range f.listSite(coreSite) {
		f.runFor(6 * time.Second)
		s.process.Kill()
		s.start()
	}
	require.False(t, f.isServing(1))
	f.runUntil(4*time.Second, func() bool { return f.isServing(1) })
}

func TestOnlyCellReturnsAfterTheFirstDelay(t *testing.T) {
	t.Parallel()
	for _, cellSize := range []int{5, 15} {
		f := newFleet(t, 5, cellSize, 20*millisecond)
		f.cutOffUntilRevoked(5)
		f.runUntil(4*time.Second, func() bool { return f.isServing(1) })
	}
}

// A report arrives between two ticks of its receiver, whose uptime is then up to a tick behind.
func TestSharedRecoveriesDoNotShortenTheDelay(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 5, 20*millisecond, 20*millisecond)
	for _, s := range f.listSite(coreSite) {
		f.runFor(time.Second + 10*millisecond)
		s.process.Kill()
		s.start()
	}
	f.cutOffUntilRevoked(3)
	require.InDelta(t, 32.5, f.runUntil(time.Minute, func() bool { return f.isServing(1) }).Seconds(), 0.5)
}
