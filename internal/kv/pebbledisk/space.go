package pebbledisk

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

const (
	// The free space is measured after spaceCheckBytes of writes, and otherwise every spaceCheckInterval.
	// The marker file is brought up to date at the same times.
	spaceCheckBytes    = 1 << 20
	spaceCheckInterval = 5 * time.Second
	// reservedWriteBuffers covers the write-ahead logs and the flushes of the 4 write buffers.
	reservedWriteBuffers = 8
	// minFreeWriteBuffers covers the two buffers of hasRoomForCompaction, and the writes in flight when they are first refused.
	minFreeWriteBuffers = 3
	// maxFullReserve bounds the free space, beside that for a flush, below which the disk is full. It covers the commitQueue.
	maxFullReserve = maxQueueSize
	// importMargin exceeds the data of the loads that a server has in flight when they are first refused.
	importMargin = 32 << 20
	// reclaimDivisor starts a compaction once that fraction of the tables is known to be deleted.
	reclaimDivisor = 16
	// compactionPauseFactor limits these compactions to a fifth of the time.
	compactionPauseFactor = 4
	// tableEntryOverhead bounds what a table adds to a key and its value.
	tableEntryOverhead = 16
)

// spaceManager measures the free space and compacts deleted ranges, in goroutines of its own.
type spaceManager struct {
	pressure atomic.Uint32
	// isTight says that there would be pressure if the tables were twice as large.
	isTight atomic.Bool
	// hasDeletedKeys says that single keys were deleted since reclaimRanges last looked.
	hasDeletedKeys atomic.Bool
	// uncheckedBytes, uncommitted and hasUncommittedDeletion belong to the Disk's goroutine.
	uncheckedBytes         int
	uncommitted            []keyRange
	hasUncommittedDeletion bool
	// checks and writes each get a signal after spaceCheckBytes of writes.
	checks, writes chan struct{}

	// mutex guards deleted, the ranges that are not estimated yet.
	mutex    sync.Mutex
	deleted  []keyRange
	reclaims chan struct{}

	stop    context.CancelFunc
	workers sync.WaitGroup
}

type keyRange struct{ lower, upper []byte }

func (d *Disk) startSpaceManager() {
	ctx, stop := context.WithCancel(context.Background())
	d.space.stop, d.space.checks, d.space.reclaims = stop, make(chan struct{}, 1), make(chan struct{}, 1)
	d.space.writes = make(chan struct{}, 1)
	d.measurePressure()
	d.space.workers.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-d.space.checks:
			case <-time.After(spaceCheckInterval):
			}
			if err := d.flushMarker(); err != nil {
				d.options.OnFailure(err)
			}
			if d.measurePressure(); d.space.isTight.Load() {
				signal(d.space.reclaims)
			}
		}
	})
	d.space.workers.Go(func() { d.applyLargeQueues(ctx) })
	d.space.workers.Go(func() { d.deferCompactions(ctx) })
	d.space.workers.Go(func() { d.reclaimRanges(ctx) })
	d.space.workers.Go(func() { d.releaseIdleBuffers(ctx) })
}

func (s *spaceManager) close() {
	s.stop()
	s.workers.Wait()
}

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// recordCommit follows each batch.
func (s *spaceManager) recordCommit(size int) {
	if s.uncheckedBytes += size; s.uncheckedBytes >= spaceCheckBytes {
		s.uncheckedBytes = 0
		signal(s.checks)
		signal(s.writes)
	}
	if s.hasUncommittedDeletion {
		s.hasUncommittedDeletion = false
		s.hasDeletedKeys.Store(true)
	}
	if len(s.uncommitted) > 0 {
		s.mutex.Lock()
		s.deleted, s.uncommitted = append(s.deleted, s.uncommitted...), nil
		s.mutex.Unlock()
		signal(s.reclaims)
	}
}

// GetPressure implements shard.Disk.
func (d *Disk) GetPressure() shard.DiskPressure { return shard.DiskPressure(d.space.pressure.Load()) }

// measurePressure keeps room for a second copy of every table: keys are hashed, so one compaction
// can rewrite them all before it deletes any.
func (d *Disk) measurePressure() {
	usage, err := d.options.getDiskUsage(d.options.DataDirectory)
	logs, logErr := d.measureLogs()
	if err = errors.Join(err, logErr); err != nil {
		d.options.Logger.Warn("cannot measure the free disk space", "directory", d.options.DataDirectory, "error", err)
		return
	}
	metrics := d.database.Metrics()
	// Pebble's metrics keep the former size of a truncated log.
	available := int64(usage.AvailBytes+metrics.DiskSpaceUsage()-metrics.WAL.PhysicalSize-metrics.WAL.ObsoletePhysicalSize) + logs.size
	required := 2*metrics.Total().TablesSize + reservedWriteBuffers*int64(d.options.MemoryBytes)
	// A compaction flushes the write buffers, and then copies every table.
	compactionSize := metrics.Total().TablesSize + 2*int64(metrics.WAL.Size)
	pressure := shard.PressureNone
	switch {
	case int64(usage.AvailBytes) < int64(metrics.WAL.Size)+min(d.getCompactionReserve(), maxFullReserve):
		pressure = shard.PressureFull
	case int64(usage.AvailBytes) < compactionSize+minFreeWriteBuffers*int64(d.options.MemoryBytes):
		pressure = shard.PressureRefusesUpdates
	case available < required:
		pressure = shard.PressureRefusesGrowth
	case available < required+importMargin:
		pressure = shard.PressureRefusesImports
	}
	d.space.isTight.Store(pressure != shard.PressureNone || available < required+importMargin+2*metrics.Total().TablesSize)
	if pressure > d.setPressure(pressure) {
		d.options.Logger.Warn("the disk is nearly full", "directory", d.options.DataDirectory, "available_bytes", available,
			"required_bytes", required+importMargin, "refuses_updates", pressure >= shard.PressureRefusesGrowth, "refuses_log_entries", pressure == shard.PressureFull)
	}
}

func (d *Disk) setPressure(pressure shard.DiskPressure) (previous shard.DiskPressure) {
	previous = shard.DiskPressure(d.space.pressure.Swap(uint32(pressure)))
	if pressure != previous && d.options.OnPressureChange != nil {
		d.options.OnPressureChange()
	}
	return previous
}

// getCompactionReserve returns the space for the writes that arrive during a compaction.
func (d *Disk) getCompactionReserve() int64 { return 2 * int64(d.options.MemoryBytes) }

// Delete implements shard.Disk.
func (d *Disk) Delete(key []byte) {
	_ = d.batch.Delete(key, nil)
	d.space.hasUncommittedDeletion = true
}

// DeleteRange implements shard.Disk.
func (d *Disk) DeleteRange(lower, upper []byte) {
	if d.space.isTight.Load() {
		d.Reclaim(lower, upper)
	} else {
		_ = d.batch.DeleteRange(lower, upper, nil)
	}
}

// Reclaim implements shard.Disk.
func (d *Disk) Reclaim(lower, upper []byte) {
	_ = d.batch.DeleteRange(lower, upper, nil)
	d.space.uncommitted = append(d.space.uncommitted, keyRange{bytes.Clone(lower), bytes.Clone(upper)})
}

// reclaimRanges compacts the database when much of it is deleted, or when space is short and its
// tables have grown. Pebble would do so only after many more writes.
func (d *Disk) reclaimRanges(ctx context.Context) {
	var deletedBytes uint64
	// liveSize is the last measured size of the keys that are not deleted, or 0. deletedBytes was measuredDeletedBytes then.
	var compactedSize, liveSize int64
	var measuredDeletedBytes uint64
	// hasDeletedKeys is true from a deletion that could end the refusal of updates until the next compaction.
	var hasDeletedKeys bool
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.space.reclaims:
		}
		if err := d.releaseLogs(); err != nil {
			d.options.Logger.Warn("cannot free the space of obsolete logs", "directory", d.options.DataDirectory, "error", err)
		}
		// The tables do not grow while updates are refused, and no estimate counts the deletion of single keys.
		if d.GetPressure() >= shard.PressureRefusesGrowth && d.space.hasDeletedKeys.Swap(false) {
			hasDeletedKeys, liveSize = true, 0
		}
		deletedBytes += d.estimateDeletedBytes()
		size := d.database.Metrics().Total().TablesSize
		isMuchDeleted := deletedBytes >= max(uint64(size)/reclaimDivisor, spaceCheckBytes)
		// New tables also hold log entries that have been truncated since.
		mayHaveGarbage := hasDeletedKeys || size > compactedSize+compactedSize/reclaimDivisor ||
			d.GetPressure() >= shard.PressureRefusesUpdates && d.database.Metrics().WAL.Size >= spaceCheckBytes
		if !isMuchDeleted && (!mayHaveGarbage || !d.space.isTight.Load()) {
			continue
		}
		if deletedBytes-measuredDeletedBytes > uint64(size)/reclaimDivisor {
			liveSize, measuredDeletedBytes = 0, deletedBytes
		}
		start := time.Now()
		if d.hasRoomForCompaction(ctx, size, &liveSize) {
			if err := d.database.Compact(ctx, []byte{0}, []byte{0xff}, false); err != nil && ctx.Err() == nil {
				d.options.Logger.Warn("cannot compact deleted records", "directory", d.options.DataDirectory, "error", err)
			}
			deletedBytes, measuredDeletedBytes, liveSize, compactedSize = 0, 0, 0, d.database.Metrics().Total().TablesSize
			hasDeletedKeys = false
			signal(d.space.checks)
		}
		_ = timeutil.Sleep(ctx, compactionPauseFactor*time.Since(start)) // The select above ends the loop.
	}
}

// hasRoomForCompaction reports whether the output of a compaction of tableSize bytes fits. Other files may have taken the reserve, and
// a compaction that fills the disk would stall the writes. It measures liveSize anew, unless its last value does not fit either.
func (d *Disk) hasRoomForCompaction(ctx context.Context, tableSize int64, liveSize *int64) bool {
	usage, err := d.options.getDiskUsage(d.options.DataDirectory)
	unflushedSize := int64(d.database.Metrics().WAL.Size)
	reserve := d.getCompactionReserve()
	if d.GetPressure() == shard.PressureFull {
		reserve = min(reserve, spaceCheckBytes) // The server takes no log entries.
	}
	room := int64(usage.AvailBytes) - reserve - unflushedSize
	if err != nil || room >= tableSize+unflushedSize {
		return err == nil
	}
	// A compaction keeps the deleted keys that a snapshot can see.
	if *liveSize > room || d.applyQueue() != nil || d.database.Metrics().Snapshots.Count > 0 {
		return false
	}
	*liveSize = 0
	err = d.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		*liveSize += int64(len(key) + len(value) + tableEntryOverhead)
		return ctx.Err() == nil
	})
	return err == nil && ctx.Err() == nil && *liveSize <= room
}

func (d *Disk) estimateDeletedBytes() (total uint64) {
	d.space.mutex.Lock()
	deleted := d.space.deleted
	d.space.deleted = nil
	d.space.mutex.Unlock()
	_ = d.applyQueue() // It may hold the deletions. The next sync returns the error.
	for _, keys := range deleted {
		size, _ := d.database.EstimateDiskUsage(keys.lower, keys.upper) // OnFailure reports a failing disk.
		total += size
	}
	return total
}
