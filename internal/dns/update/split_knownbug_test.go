//go:build knownbugs

package update

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

// The front end that splits the stripe crashes before the cleanup of its update. Another one then updates a child.
func TestKnownBugN121SplitPointOfACrashedFrontEndHasNoMirrors(t *testing.T) {
	f := newFixture(t)
	f.fillSubtree()
	result, _ := f.execute(f.startFrontEnd(), setText(longText, "last.sub")...)
	require.Equal(t, dns.RcodeSuccess, result.RCode)
	require.True(t, f.isSplit())

	front := f.startFrontEnd()
	f.requireRCode(front, dns.RcodeSuccess, setText("1", "last.sub")...)
	state, err := front.catalog.Refresh(t.Context())
	require.NoError(t, err)
	keys, err := front.ListMirroredKeys(t.Context(), state.FindZone(f.apex))
	require.NoError(t, err)
	require.Contains(t, keys, f.makeKey("sub"), "the mirrored keys")
}
