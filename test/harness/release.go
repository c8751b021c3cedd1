package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// releaseCommits holds the release that defines each earlier format.
var releaseCommits = map[kv.Format]string{kv.Format1: "6ad9bea", kv.Format2: "a6faf98", kv.Format3: "2f04df9"}

var buildMutex sync.Mutex

// BuildRelease returns the binary of the release of format, which it builds from the repository's history into the user's cache.
func BuildRelease(t testing.TB, format kv.Format) string {
	t.Helper()
	buildMutex.Lock()
	defer buildMutex.Unlock()
	commit := releaseCommits[format]
	cache, err := os.UserCacheDir()
	require.NoError(t, err)
	binary := filepath.Join(cache, "stripedns-test", commit, "stripedns")
	if _, err := os.Stat(binary); err == nil {
		return binary
	}
	build := exec.Command("bash", "-c", `set -eo pipefail; git archive "$0" | tar -x -C "$1"; cd "$1"
		go build -trimpath -buildvcs=false -o "$2.$$" ./cmd/stripedns; mv "$2.$$" "$2"`, commit, t.TempDir(), binary)
	build.Dir = ModuleRoot(t)
	output, err := build.CombinedOutput()
	require.NoError(t, err, "build %s, which needs a clone with its history: %s", commit, output)
	return binary
}
