//go:build knownbugs

package api_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestKnownBugN638ReplacedCellServerFiresACriticalAlert(t *testing.T) {
	command := exec.Command(harness.RequireProgram(t, "promtool"), "test", "rules", "replacement_knownbug_test.yml")
	command.Dir = "testdata"
	output, err := command.CombinedOutput()
	require.NoError(t, err, "N638: %s", output)
}
