package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateResponsesOfAGroupShedNoLaterLookup(t *testing.T) {
	n := newTestNetwork(t, 5)
	runWithDelay := func(delay time.Duration, rate int, duration time.Duration) {
		for _, member := range n.members {
			member.delay = delay
		}
		n.runLoad(rate, duration, 1<<20, nil)
		n.runFor(2 * DefaultTimeout)
	}
	runWithDelay(170*time.Millisecond, 1500, time.Second)
	runWithDelay(1300*time.Millisecond, 100, 3*time.Second)
	start := len(n.lookups)
	runWithDelay(170*time.Millisecond, 1500, time.Second)
	require.Less(t, getP99(n.lookups[start:]), DefaultTimeout)
}
