//go:build knownbugs

package pebbledisk

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

// A full member that its quorum needs has taken a burst of writes, and has 3.5 MiB left.
// The 6 MB in the write buffer do not fit, but a zone's deletion would.
func TestKnownBugN731IdleFlushTakesTheLastFreeSpace(t *testing.T) {
	const bufferSize, freeBytes = 8 << 20, 3584 << 10
	d := openSmallDisk(t, bufferSize)
	require.NoError(t, d.Close())
	options := d.options
	// Until the disk is filled, the measurements show no space, so that no log is preallocated and no compaction empties the write buffer.
	var isFilled atomic.Bool
	options.getDiskUsage = func(path string) (vfs.DiskUsage, error) {
		if isFilled.Load() {
			return vfs.Default.GetDiskUsage(path)
		}
		return vfs.DiskUsage{}, nil
	}
	var err error
	d.Disk, err = Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(os.Truncate(d.fillerPath, 0), d.Close())) }()

	require.NoError(t, d.storeValues(90, 100_000))
	// As after releaseLogs, no obsolete log holds space that the next flush would free.
	logs, err := d.measureLogs()
	require.NoError(t, errors.Join(err, d.database.Flush(), d.logSpace.truncateLogs(logs.paths...), d.storeValues(60, 100_000)))
	d.database.TestOnlyWaitForCleaning()
	d.fill(t, freeBytes)
	isFilled.Store(true)
	d.measurePressure()
	require.Equal(t, shard.PressureFull, d.GetPressure())

	// The second check after the last write finds the server idle.
	for deadline := time.Now().Add(4 * bufferCheckInterval); time.Now().Before(deadline); time.Sleep(spaceRetryInterval) {
		usage, err := vfs.Default.GetDiskUsage(options.DataDirectory)
		require.NoError(t, err)
		require.Greater(t, int(usage.AvailBytes), spaceCheckBytes, "the free bytes of an idle server that had %d", freeBytes)
	}
}
