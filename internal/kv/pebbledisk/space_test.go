package pebbledisk

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func openWithFreeSpace(t *testing.T, memoryBytes int, freeBytes *atomic.Uint64) *Disk {
	t.Helper()
	directory := t.TempDir()
	d, err := Open(Options{
		DataDirectory: filepath.Join(directory, "data"), MarkerPath: filepath.Join(directory, "marker"), MemoryBytes: memoryBytes,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
		getDiskUsage: func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: freeBytes.Load()}, nil },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

func TestDeletedRangeIsFreedWithLessRoomThanTheTables(t *testing.T) { requireDeletedRangeFreed(t, 2) }

// requireDeletedRangeFreed deletes 7 of 8 keys, while the free space is the size of the tables divided by sizeDivisor.
func requireDeletedRangeFreed(t *testing.T, sizeDivisor int64) {
	const valueSize, valueCount, memoryBytes = 16 << 10, 512, 256 << 10
	var freeBytes atomic.Uint64
	freeBytes.Store(1 << 40)
	d := openWithFreeSpace(t, memoryBytes, &freeBytes)
	for index := range valueCount {
		d.Set(fmt.Appendf(nil, "k%d%d", index%8, index), make([]byte, valueSize))
	}
	require.NoError(t, d.Commit())
	require.NoError(t, d.database.Flush())
	size := d.database.Metrics().Total().TablesSize
	freeBytes.Store(uint64(size / sizeDivisor))
	require.False(t, d.hasRoomForCompaction(t.Context(), size, new(int64)))

	snapshot := d.NewSnapshot()
	d.Reclaim([]byte("k1"), []byte("l"))
	require.NoError(t, d.Commit())
	require.False(t, d.hasRoomForCompaction(t.Context(), size, new(int64)), "a snapshot keeps the deleted keys")
	require.NoError(t, snapshot.Close())
	testutil.WaitUntil(t, "the tables have shrunk", func() bool {
		signal(d.space.checks)
		return d.database.Metrics().Total().TablesSize < size/4
	})
}

func TestUpdatesAreRefusedUntilTheWriteBuffersHaveRoom(t *testing.T) {
	const memoryBytes, valueSize = 4 << 20, 64 << 10
	var freeBytes atomic.Uint64
	freeBytes.Store(minFreeWriteBuffers*memoryBytes + valueSize)
	d := openWithFreeSpace(t, memoryBytes, &freeBytes)
	require.Equal(t, shard.PressureRefusesGrowth, d.GetPressure())
	d.Set([]byte("k"), make([]byte, valueSize))
	require.NoError(t, errors.Join(d.Commit(), d.applyQueue()))
	d.measurePressure()
	require.Equal(t, shard.PressureRefusesUpdates, d.GetPressure(), "with a value in the write buffer")

	require.NoError(t, d.database.Flush())
	testutil.WaitUntil(t, "the new table is compacted", func() bool {
		signal(d.space.checks)
		return d.database.Metrics().Compact.Count > 0
	})
	d.Delete([]byte("k"))
	require.NoError(t, d.Commit())
	testutil.WaitUntil(t, "a compaction has freed the deleted value", func() bool {
		signal(d.space.checks)
		return d.GetPressure() == shard.PressureRefusesGrowth
	})
}

func TestLogsKeepNoUnusedSpaceWhileUpdatesAreRefused(t *testing.T) {
	const memoryBytes, valueSize = 2 << 20, 64 << 10
	var freeBytes atomic.Uint64
	freeBytes.Store(1 << 40)
	d := openWithFreeSpace(t, memoryBytes, &freeBytes)
	for index := range 2 * memoryBytes / valueSize {
		d.Set(fmt.Appendf(nil, "k%d", index), make([]byte, valueSize))
		require.NoError(t, errors.Join(d.Commit(), d.Sync(shard.Marker{})))
	}
	measureAllocation := func() int64 {
		logs, err := d.measureLogs()
		require.NoError(t, err)
		return logs.allocatedBytes
	}
	require.Greater(t, measureAllocation(), int64(memoryBytes))

	freeBytes.Store(minFreeWriteBuffers * memoryBytes)
	testutil.WaitUntil(t, "the logs are truncated", func() bool {
		signal(d.space.checks)
		return measureAllocation() < valueSize
	})
	d.Set([]byte("k"), nil)
	require.NoError(t, errors.Join(d.Commit(), d.Sync(shard.Marker{})))
	require.Less(t, measureAllocation(), int64(valueSize), "after a write")
	keyCount := 0
	require.NoError(t, d.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool { keyCount++; return true }))
	require.Equal(t, 2*memoryBytes/valueSize+1, keyCount)

	freeBytes.Store(memoryBytes)
	testutil.WaitUntil(t, "the disk is full", func() bool {
		signal(d.space.checks)
		return d.GetPressure() == shard.PressureFull
	})
}
