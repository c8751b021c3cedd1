package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A front end that knows only the pending change fails the zone's lookups while the metadata group is down.
func TestCommitOfAZoneChangeIsPublished(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	require.NoError(t, f.createZone(p, "example.", false))
	require.Equal(t, f.readState().Version, f.getLowestShardVersion())
	require.NoError(t, p.DeleteZone(t.Context(), f.parseName("example.")))
	require.Equal(t, f.readState().Version, f.getLowestShardVersion())
}
