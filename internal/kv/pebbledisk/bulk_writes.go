package pebbledisk

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

// The keys of all shards are in every flush, so each compaction during an import would rewrite all that the import has stored, and
// the log entries that are about to be truncated. Compactions therefore wait for the end of such a burst (journal/whole-zone.md).

const (
	// A burst starts with burstBytes within burstInterval, and lasts while each interval has a quarter of them.
	burstBytes    = 16 << 20
	burstInterval = 500 * time.Millisecond
	// maxDeferredSublevels bounds the tables that a scan merges. It is far below the number at which Pebble stops the writes.
	maxDeferredSublevels = 256
)

// deferringScheduler starts no compaction while isDeferring is set.
type deferringScheduler struct {
	pebble.CompactionScheduler
	isDeferring atomic.Bool
}

// Register implements pebble.CompactionScheduler.
func (s *deferringScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, deferredDatabase{database, s})
}

type deferredDatabase struct {
	pebble.DBForCompaction
	scheduler *deferringScheduler
}

// GetAllowedWithoutPermission implements pebble.DBForCompaction.
func (d deferredDatabase) GetAllowedWithoutPermission() int {
	if d.scheduler.isDeferring.Load() {
		return 0
	}
	return d.DBForCompaction.GetAllowedWithoutPermission()
}

// setDeferring starts a waiting compaction when the deferral ends. The scheduler looks for one only when a grant is returned.
func (s *deferringScheduler) setDeferring(isDeferring bool) {
	if wasDeferring := s.isDeferring.Swap(isDeferring); wasDeferring && !isDeferring {
		if isGranted, grant := s.TrySchedule(); isGranted {
			grant.Done()
		}
	}
}

// deferCompactions sleeps until recordCommit reports a write, so that an idle server does not wake.
func (d *Disk) deferCompactions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.space.writes:
		}
		d.followBurst(func() int64 {
			before := d.buffers.committedBytes.Load()
			if timeutil.Sleep(ctx, burstInterval) != nil {
				return 0
			}
			return d.buffers.committedBytes.Load() - before
		})
	}
}

// followBurst returns after the first interval that is no part of a burst. measureInterval returns the bytes of the next one.
// Once compactions have resumed, they continue for the rest of the burst, which may be a lasting flood of updates.
func (d *Disk) followBurst(measureInterval func() int64) {
	defer d.scheduler.setDeferring(false)
	for minBytes, mayDefer := int64(burstBytes), true; measureInterval() >= minBytes; minBytes = burstBytes / 4 {
		mayDefer = mayDefer && !d.space.isTight.Load() && d.database.Metrics().Levels[0].Sublevels < maxDeferredSublevels
		d.scheduler.setDeferring(mayDefer)
	}
}
