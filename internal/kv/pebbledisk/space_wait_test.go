package pebbledisk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// smallDisk is a Disk on a file system of its own. Its measurements show ample space, as they do before another program takes it.
type smallDisk struct {
	*Disk
	fillerPath string
	isFull     atomic.Bool
	stopping   chan struct{}
	failures   chan error
}

func openSmallDisk(t *testing.T, memoryBytes int) *smallDisk {
	t.Helper()
	directory := t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=64m"); errors.Is(err, unix.EPERM) {
		testutil.SkipOutsideCI(t, "mounting a tmpfs needs CAP_SYS_ADMIN")
	} else {
		require.NoError(t, err)
	}
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
	d := &smallDisk{fillerPath: filepath.Join(directory, "filler"), stopping: make(chan struct{}), failures: make(chan error, 100)}
	var err error
	d.Disk, err = Open(Options{
		DataDirectory: filepath.Join(directory, "data"), MarkerPath: filepath.Join(t.TempDir(), "marker"), MemoryBytes: memoryBytes,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { d.failures <- err }, Stopping: d.stopping,
		OnPressureChange: func() { d.isFull.Store(true) },
		getDiskUsage:     func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: 1 << 40}, nil },
	})
	require.NoError(t, err)
	return d
}

func (d *smallDisk) fill(t *testing.T, freeBytes int64) {
	t.Helper()
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(d.options.DataDirectory, &usage))
	require.NoError(t, os.WriteFile(d.fillerPath, make([]byte, int64(usage.Bavail)*usage.Bsize-freeBytes), 0o600))
}

func (d *smallDisk) storeValues(valueCount, valueSize int) (err error) {
	for index := 0; index < valueCount && err == nil; index++ {
		d.Set(fmt.Appendf(nil, "k%d", index), make([]byte, valueSize))
		err = errors.Join(d.Commit(), d.Sync(shard.Marker{}))
	}
	return err
}

func (d *smallDisk) waitUntilFull(t *testing.T) {
	t.Helper()
	testutil.WaitUntil(t, "a write has found no space", func() bool { return d.isFull.Load() || len(d.failures) > 0 })
	require.Empty(t, d.failures)
}

func (d *smallDisk) requireValuesAfterRestart(t *testing.T, expectedCount int) {
	t.Helper()
	require.NoError(t, d.Close())
	reopened, err := Open(d.options)
	require.NoError(t, err)
	count := 0
	require.NoError(t, reopened.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool { count++; return true }))
	require.NoError(t, reopened.Close())
	require.Equal(t, expectedCount, count)
	require.Empty(t, d.failures)
}

// A small value is written together with its sync, and a large one before. The last of the small values are only in the log.
func TestWritesWaitForSpace(t *testing.T) {
	for valueSize, valueCount := range map[int]int{5000: 200, 100_000: 20} {
		d, result := openSmallDisk(t, 256<<10), make(chan error)
		d.fill(t, 0)
		go func() { result <- d.storeValues(valueCount, valueSize) }()
		d.waitUntilFull(t)
		require.NoError(t, os.Truncate(d.fillerPath, 0))
		require.NoError(t, <-result)
		d.requireValuesAfterRestart(t, valueCount)
	}
}

func TestStopEndsTheWaitForSpace(t *testing.T) {
	d := openSmallDisk(t, 256<<10)
	d.fill(t, 0)
	go func() { _ = d.storeValues(200, 5000) }() // The failure blocks it.
	d.waitUntilFull(t)
	close(d.stopping)
	require.ErrorContains(t, <-d.failures, unix.ENOSPC.Error())
}

func TestCompactionThatDoesNotFitIsAbandoned(t *testing.T) {
	const valueCount = 60
	// These write buffers make too few tables for Pebble to compact by itself.
	d := openSmallDisk(t, 4<<20)
	for range 2 {
		require.NoError(t, errors.Join(d.storeValues(valueCount, 50_000), d.database.Flush()))
	}
	d.database.TestOnlyWaitForCleaning()
	d.fill(t, 512<<10)
	require.ErrorIs(t, d.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false), errCompactionLacksSpace)
	require.NoError(t, d.storeValues(valueCount+1, 100))
	require.NoError(t, os.Truncate(d.fillerPath, 0))
	d.requireValuesAfterRestart(t, valueCount+1)
}
