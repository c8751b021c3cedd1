//go:build knownbugs

package dnssec_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugN296WildcardOfTheRootIsBogus(t *testing.T) {
	require.NoError(t, verifyWildcard("\x00"))
}
