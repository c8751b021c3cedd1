package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/kv"
)

// The view could not undo the changes that the sequencer has discarded.
func TestViewIsNotExtendedOverDiscardedChanges(t *testing.T) {
	c := newClusterWithBacklog(t, 300)
	view, err := c.GetLog().OpenView(t.Context(), c.Zone, func() error { return nil })
	require.NoError(t, err)
	_, err = c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, changelog.ErrZoneDelayed)
	// The history is first interrupted, and later has a partial seal.
	for roundCount := range 6 {
		err = c.GetLog().ExtendView(t.Context(), c.Zone, view, func(kv.Key) bool { return false })
		require.ErrorIs(t, err, changelog.ErrConcurrentChange, "after %d further rounds", roundCount)
		c.RunRounds(1)
	}
}
