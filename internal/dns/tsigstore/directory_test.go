package tsigstore

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A sync is not observable, but it needs the directory to be opened.
func TestFirstSecretSyncsTheEntryOfItsDirectory(t *testing.T) {
	stateDirectory := t.TempDir()
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Skipf("inotify is unavailable: %v", err)
	}
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, stateDirectory, unix.IN_OPEN|unix.IN_ONESHOT)
	require.NoError(t, err)
	require.NoError(t, WriteSecret(filepath.Join(stateDirectory, "tsig"), []byte("secret")))
	events := make([]byte, 4096)
	size, err := unix.Read(watcher, events)
	require.NoError(t, err)
	require.NotContains(t, string(events[:size]), "tsig", "the first directory to be opened is not state_dir")
}
