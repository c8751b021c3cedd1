package harness

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness/binaries"
)

var buildMutex sync.Mutex

// BuildRelease returns the binary of the release of format, which it builds from the repository's history into the user's cache.
func BuildRelease(t testing.TB, format kv.Format) string {
	t.Helper()
	buildMutex.Lock()
	defer buildMutex.Unlock()
	commit := binaries.ReleaseCommits[format]
	path, command, err := binaries.PrepareRelease(commit)
	require.NoError(t, err)
	require.NoError(t, runBuild(ModuleRoot(t), command), "build %s, which needs a clone with its history", commit)
	return path
}
