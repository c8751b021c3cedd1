//go:build knownbugs

package quorumread

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownBugJ32StepInLatencyShedsLookups(t *testing.T) {
	n := newTestNetwork(t, 5)
	n.runLoad(1500, time.Second, 1<<20, nil)
	for _, member := range n.members {
		member.delay = 320 * time.Millisecond
	}
	n.runLoad(1500, 4*time.Second, 1<<20, nil)
	n.runFor(2 * DefaultTimeout)
	failed := slices.DeleteFunc(n.lookups, func(lookup testLookup) bool { return lookup.Err == nil })
	require.Zero(t, len(failed), "failed lookups")
}
