//go:build knownbugs

package quorumread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownBugJ32StepInLatencyShedsLookups(t *testing.T) {
	require.Zero(t, countFailuresAfterStep(t, 0, 700*time.Millisecond), "failed lookups")
}
