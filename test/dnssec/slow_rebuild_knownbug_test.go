//go:build knownbugs

package dnssec_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The delay is compiled into the binary, so the test runs in a process that builds its own.
func TestKnownBugW3RebuildFailsUpdatesOnVerySlowDisks(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^TestRebuildKeepsConcurrentUpdates$")
	command.Env = append(os.Environ(), "STRIPEDNS_BINARY=", "STRIPEDNS_TEST_SYNC_DELAY=200ms")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}
