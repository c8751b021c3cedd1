package machine

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness/binaries"
)

func TestClockPatchesApply(t *testing.T) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	require.NoError(t, binaries.WriteOverlay("../../..", filepath.Join(t.TempDir(), "overlay"), ListClockPatches(strings.TrimSpace(string(goRoot)))))
}
