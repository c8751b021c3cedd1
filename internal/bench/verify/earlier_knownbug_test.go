//go:build knownbugs

package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// An update without a response may take effect whenever its shard has a quorum again, as long as it replaces no later update.
func TestKnownBugN567LateUpdateOfAnEarlierStepIsAWrongAnswer(t *testing.T) {
	start := time.Unix(1000, 0)
	first, second := NewHistory(10, Writer{Run: 1, Count: 1}), NewHistory(10, Writer{Run: 2, Count: 1})
	acknowledged := first.BeginUpdate(time.Second, ownIndex)
	require.NoError(t, first.ConfirmUpdate(acknowledged, 2*time.Second))
	timedOut := first.BeginUpdate(3*time.Second, ownIndex)
	second.Restore(start.Add(10*time.Second), first.Save(start))

	require.NoError(t, second.CheckLookup(ownIndex, acknowledged.Changes[0].Stamp(), dnswire.Version{Index: 5}, Interval{time.Second, 2 * time.Second}))
	err := second.CheckLookup(ownIndex, timedOut.Changes[0].Stamp(), dnswire.Version{Index: 6}, Interval{3 * time.Second, 4 * time.Second})
	require.NoError(t, err, "N567: the verifier rejects a permitted answer")
}
