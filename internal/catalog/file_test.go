package catalog

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A sync is not observable, but it needs the directory to be opened.
func TestCatalogFileSyncsItsDirectoryAfterTheRename(t *testing.T) {
	directory := t.TempDir()
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Skipf("inotify is unavailable: %v", err)
	}
	watcher := os.NewFile(uintptr(descriptor), "inotify")
	defer watcher.Close()
	_, err = unix.InotifyAddWatch(descriptor, directory, unix.IN_OPEN|unix.IN_MOVED_TO)
	require.NoError(t, err)
	require.NoError(t, writeFile(filepath.Join(directory, "catalog"), []byte("state")))
	events := make([]byte, 4096)
	size, err := watcher.Read(events)
	require.NoError(t, err)
	var masks []uint32
	for events = events[:size]; len(events) > 0; {
		var event unix.InotifyEvent
		_, err := binary.Decode(events, binary.NativeEndian, &event)
		require.NoError(t, err)
		masks, events = append(masks, event.Mask), events[unix.SizeofInotifyEvent+event.Len:]
	}
	require.Equal(t, []uint32{unix.IN_MOVED_TO, unix.IN_OPEN | unix.IN_ISDIR}, masks[len(masks)-2:])
}
