//go:build knownbugs

package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// While a change is pending, each lookup of the zone reads the catalog, which only the core has.
func TestKnownBugN611CrashedReplacementStaysPending(t *testing.T) {
	const stepCount = 5
	f := newFixture(t)
	crashed, controller, name := f.startSkewedProcess(0), f.startSkewedProcess(0), f.parseName("example.")
	require.NoError(t, f.createZone(controller, "example.", false))
	crashAtPublication(crashed)
	require.ErrorIs(t, f.createZone(crashed, "example.", true), kv.ErrUnknownOutcome)
	require.NotNil(t, f.abortExpiredAfter(controller, 0).FindPendingChange(name))
	for range stepCount {
		f.abortExpiredAfter(controller, time.Second)
	}
	require.True(t, f.readState().FindPendingChange(name) == nil, "N611: the change is pending %d s after the crash", stepCount)
}
