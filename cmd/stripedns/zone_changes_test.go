package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/ops/changefeed"
)

type failingDisk struct{}

func (failingDisk) Sync() error { return syscall.EIO }

func TestCursorIsStoredOnlyAfterTheOutputIsDurable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	require.ErrorIs(t, storeCursor(failingDisk{}, path, changefeed.Cursor{}), syscall.EIO)
	require.NoFileExists(t, path)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.NoError(t, storeCursor(writer, path, changefeed.Cursor{}))
	require.FileExists(t, path)
}
