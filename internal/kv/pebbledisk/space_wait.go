package pebbledisk

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

// Another program can take all free space between two measurements, and Pebble cannot continue after a failed write of a log or its
// manifest. Such a write therefore waits for space, and the server behaves as with a stalled disk. A sync is never repeated, because the
// kernel may have discarded its data.

const (
	spaceRetryInterval = 100 * time.Millisecond
	// compactionRetryDelay follows a compaction that did not fit. Pebble repeats it without a backoff.
	compactionRetryDelay = 5 * time.Second
	// compactionCategory is Pebble's category of the tables that a compaction writes.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// errCompactionLacksSpace ends a compaction, which may itself have filled the disk. Pebble deletes its output, and keeps its input.
var errCompactionLacksSpace = errors.New("the output of a compaction does not fit")

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// spaceWaiter handles the writes of Pebble's files that find no free space.
type spaceWaiter struct {
	disk *Disk
	// compactionFailedAt is the time of the last errCompactionLacksSpace.
	compactionFailedAt atomic.Pointer[time.Time]
}

// runWrite calls write again while that lacks space, unless the database opens or closes, or Options.Stopping is closed.
func (w *spaceWaiter) runWrite(category vfs.DiskWriteCategory, write func() error) error {
	for {
		err := write()
		if !isOutOfSpace(err) || !w.disk.isOpen.Load() {
			return err
		}
		if w.disk.setPressure(shard.PressureFull) != shard.PressureFull {
			w.disk.options.Logger.Warn("the disk is full; writes wait for space", "directory", w.disk.options.DataDirectory, "error", err)
		}
		if category == compactionCategory {
			w.compactionFailedAt.Store(new(time.Now()))
			return fmt.Errorf("%w: %w", errCompactionLacksSpace, err)
		}
		if !w.trySleep(spaceRetryInterval) {
			return err
		}
	}
}

// delayCompaction precedes the creation of a file.
func (w *spaceWaiter) delayCompaction(category vfs.DiskWriteCategory) {
	if failedAt := w.compactionFailedAt.Load(); failedAt != nil && category == compactionCategory {
		w.trySleep(compactionRetryDelay - time.Since(*failedAt))
	}
}

// trySleep returns false if Options.Stopping has ended the sleep.
func (w *spaceWaiter) trySleep(duration time.Duration) bool {
	select {
	case <-w.disk.options.Stopping:
		return false
	case <-time.After(duration):
		return true
	}
}

// writeAll is file.Write under runWrite.
func (w *spaceWaiter) writeAll(category vfs.DiskWriteCategory, file vfs.File, data []byte) (writtenSize int, err error) {
	err = w.runWrite(category, func() error {
		size, err := file.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}
