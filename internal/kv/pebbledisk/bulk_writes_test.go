package pebbledisk

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactionsWaitForTheEndOfABurst(t *testing.T) {
	const flushCount = 40 // It exceeds L0CompactionThreshold.
	for _, becomesTight := range []bool{false, true} {
		directory := t.TempDir()
		d, err := Open(Options{
			DataDirectory: filepath.Join(directory, "data"), MarkerPath: filepath.Join(directory, "marker"), MemoryBytes: 1 << 20,
			Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
			getDiskUsage: func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: 1 << 40}, nil },
		})
		require.NoError(t, err)
		d.space.close() // The test takes the place of its goroutines.
		waitForCompaction := func() {
			require.Eventually(t, func() bool { return d.database.Metrics().Levels[0].Sublevels < flushCount/2 }, time.Minute, time.Millisecond)
		}
		intervalCount := 0
		d.followBurst(func() int64 {
			switch intervalCount++; intervalCount {
			case 2:
				for range flushCount {
					d.Set([]byte("b"), []byte("value"))
					require.NoError(t, d.Commit())
					require.NoError(t, d.applyQueue())
					require.NoError(t, d.database.Flush())
				}
				require.EqualValues(t, flushCount, d.database.Metrics().Levels[0].Sublevels)
				d.space.isTight.Store(becomesTight)
			case 3:
				d.space.isTight.Store(false)
			case 4:
				require.Equal(t, !becomesTight, d.scheduler.isDeferring.Load())
				return 0
			}
			return burstBytes
		})
		waitForCompaction()
		require.NoError(t, d.Close())
	}
}
