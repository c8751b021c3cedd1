package pebbledisk

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Pebble panics if it cannot close its log or create the next one. A flush, as of an idle disk, rotates the log outside any commit.
func TestFailedLogRotationReportsTheFailure(t *testing.T) {
	for name, test := range map[string]struct {
		breakDisk func(*Disk) error
		expected  error
	}{
		"sync":     {func(d *Disk) error { return d.thread.Close() }, os.ErrClosed},
		"creation": {func(d *Disk) error { return os.RemoveAll(d.options.DataDirectory) }, os.ErrNotExist},
	} {
		t.Run(name, func(t *testing.T) {
			directory, failures := t.TempDir(), make(chan error, 1)
			d, err := Open(Options{
				DataDirectory: filepath.Join(directory, "data"), MarkerPath: filepath.Join(directory, "marker"), MemoryBytes: 1 << 20,
				Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { failures <- err },
			})
			require.NoError(t, err)
			d.space.close()
			d.Set([]byte("a"), nil)
			require.NoError(t, d.Commit())
			require.NoError(t, d.applyQueue())
			require.NoError(t, test.breakDisk(d))
			// The call does not return.
			go func() { t.Error(d.releaseWriteBuffers()) }()
			require.ErrorIs(t, <-failures, test.expected)
		})
	}
}
