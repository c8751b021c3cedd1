package pebbledisk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

// Pebble preallocates each write-ahead log to the size of a write buffer, and keeps up to five obsolete logs for reuse. That makes syncs
// faster, but never returns the space, which may be what a compaction lacks. From shard.PressureRefusesUpdates on, logs hold only live data.

// statBlockSize is the unit of syscall.Stat_t.Blocks.
const statBlockSize = 512

// logSpace frees the unused space of the write-ahead logs.
type logSpace struct {
	getPressure func() shard.DiskPressure
	// mutex keeps a log from being renamed for reuse while it is truncated.
	mutex sync.Mutex
}

func (s *logSpace) isScarce() bool { return s.getPressure() >= shard.PressureRefusesUpdates }

// truncateLogs empties the obsolete logs at paths, unless Pebble has reused or deleted them.
func (s *logSpace) truncateLogs(paths ...string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, path := range paths {
		if err := os.Truncate(path, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// logUsage describes the live and the obsolete logs. allocatedBytes includes preallocated space, and size does not.
type logUsage struct {
	paths                []string
	size, allocatedBytes int64
}

func (d *Disk) measureLogs() (usage logUsage, err error) {
	directory := filepath.Join(d.options.DataDirectory, databaseName)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), logSuffix) {
			continue
		}
		// Info fails for a log that was renamed or deleted after ReadDir.
		if info, err := entry.Info(); err == nil {
			usage.paths = append(usage.paths, filepath.Join(directory, entry.Name()))
			usage.size += info.Size()
			usage.allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
		}
	}
	return usage, err
}

// releaseLogs flushes the write buffers if the table fits, which makes every earlier log obsolete, and truncates those logs.
func (d *Disk) releaseLogs() error {
	if !d.logSpace.isScarce() {
		return nil
	}
	logs, err := d.measureLogs()
	if err != nil || logs.allocatedBytes < spaceCheckBytes {
		return err
	}
	usage, err := d.options.getDiskUsage(d.options.DataDirectory)
	if err != nil || usage.AvailBytes < d.database.Metrics().WAL.Size+spaceCheckBytes {
		return err
	}
	if err := d.database.Flush(); err != nil {
		return err
	}
	defer signal(d.space.checks)
	return d.logSpace.truncateLogs(logs.paths...)
}
