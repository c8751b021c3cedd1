//go:build knownbugs

package changelog_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// The shards refuse the history but accept the updates, as when those belong to another group.
func TestKnownBugN732BusyZoneGetsNoSerialAfterTheTimeout(t *testing.T) {
	c := newClusterWithoutSpace(t, kv.ClassClient, kv.ClassReplacement)
	roundCount := 0
	runBusyRound := func() {
		roundCount++
		replaceTexts(c.Cluster, 1000+roundCount)
		c.ClockOffset += time.Second
		if _, err := c.Sequencer.RunRound(t.Context()); err != nil {
			require.ErrorIs(t, err, kv.ErrDiskFull)
		}
	}
	for !slices.ContainsFunc(c.losses, func(cause error) bool { return errors.Is(cause, kv.ErrDiskFull) }) {
		require.Less(t, roundCount, 100, "rounds before the first dropped one")
		runBusyRound()
	}
	// The first rounds after the timeout may still fit into the remainder of the allowance.
	for range 10 {
		runBusyRound()
	}
	serial := readSerial(t, c.Cluster)
	for range spaceTimeout / time.Second {
		runBusyRound()
	}
	require.Greater(t, readSerial(t, c.Cluster), serial, "the serial after %v of further updates", spaceTimeout)
}
