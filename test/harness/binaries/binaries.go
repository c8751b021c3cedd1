// Package binaries holds the commands that build the binaries under test, and the environment variables that select them.
// The harness and the test scheduler share it. Each command runs in the directory of go.mod.
package binaries

import (
	"os"
	"path/filepath"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// PathVariable names an environment variable with the path of a binary to test without building.
	PathVariable = "STRIPEDNS_BINARY"
	// SyncDelayVariable names an environment variable with the syncDelay of the binary that the harness builds.
	SyncDelayVariable = "STRIPEDNS_TEST_SYNC_DELAY"
	// OwnCoresVariable names an environment variable that is set if no other test runs on the cores of this process.
	OwnCoresVariable = "STRIPEDNS_TEST_OWN_CORES"
)

// ReleaseCommits holds the release that defines each earlier format.
var ReleaseCommits = map[kv.Format]string{kv.Format1: "6ad9bea", kv.Format2: "a6faf98", kv.Format3: "2f04df9", kv.Format4: "f74660f3"}

// PrepareBuild returns the command that builds this source at outputPath, with syncDelay added to each sync of a server's log.
// A positive syncDelay writes files beside outputPath.
func PrepareBuild(moduleRoot, outputPath string, syncDelay time.Duration, flags ...string) (command []string, err error) {
	command = append([]string{"go", "build", "-buildvcs=false", "-o", outputPath}, flags...)
	if syncDelay > 0 {
		overlayPath := outputPath + ".overlay"
		command, err = append(command, "-overlay", overlayPath), WriteOverlay(moduleRoot, overlayPath, ListSyncDelayPatches(syncDelay))
	}
	return append(command, "./cmd/stripedns"), err
}

// PrepareRelease returns the path of a release's binary in the user's cache, and a command that builds it from the repository's
// history unless it exists.
func PrepareRelease(commit string) (path string, command []string, err error) {
	const script = `set -eo pipefail; [[ -x $1 ]] && exit
		source=$(mktemp -d); trap 'rm -rf "$source"' EXIT; git archive "$0" | tar -x -C "$source"; cd "$source"
		go build -trimpath -buildvcs=false -o "$1.$$" ./cmd/stripedns; mv "$1.$$" "$1"`
	cache, err := os.UserCacheDir()
	path = filepath.Join(cache, "stripedns-test", commit, "stripedns")
	return path, []string{"bash", "-c", script, commit, path}, err
}
