package changelog

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// The shards refuse history as they refuse updates, when a quorum lacks disk space or memory. The changes are acknowledged by then.
//
// While only growth is refused, a round is stored nevertheless. Beyond shortageAllowance, it replaces as many bytes of the zone's oldest history.
// While every update is refused, shortageAllowance bytes are still stored, which usually covers the updates that were in flight. A further
// round fails and is repeated, and its changes stay in the journals. It is dropped only after spaceTimeout, because the journals may hold the
// space that it waits for, and no zone gets a serial meanwhile.

const (
	// shortageMemory is the time after the last refusal at which a shortage ends.
	shortageMemory = time.Minute
	// shortageAllowance fits between two levels of shard.DiskPressure. It is also the size of each batch of writes after a refusal.
	shortageAllowance = 1 << 20
	// spaceTimeout covers a compaction, or a file that another program keeps for a moment.
	spaceTimeout = 30 * time.Second
	// spaceRetryDelay follows a round that was refused. Each attempt writes again to the shards that have room.
	spaceRetryDelay = 2 * time.Second
	// maxSystemSegmentSize holds a full tail and a change of the serial. Such a segment needs no allowance, so that an interrupted history can be sealed.
	maxSystemSegmentSize = 4 * maxTailSize
)

var (
	errSpaceTimeout = fmt.Errorf("its changes have waited for space for %v", spaceTimeout)
	errTrimmedEarly = errors.New("its oldest changes are deleted before the end of their retention, because the servers lack disk space or memory")
)

// shortage is a period in which the shards refuse history.
type shortage struct {
	// refusedAt is the time of the last refusal, and droppedAt that of the last errSpaceTimeout.
	refusedAt, droppedAt time.Time
	// waitingSince, unless zero, is the time of the first refused round since the last complete one.
	waitingSince time.Time
	// addedSize counts the refused bytes that were stored in any class, and forcedSize those of kv.ClassSystem.
	addedSize, forcedSize atomic.Int64
	// excessSizes holds each zoneRound.excessSize between the rounds.
	excessSizes map[kv.ZoneID]int64
}

func newShortage() *shortage { return &shortage{excessSizes: map[kv.ZoneID]int64{}} }

func (s *shortage) isActive(now time.Time) bool { return now.Sub(s.refusedAt).Abs() < shortageMemory }

// hasTimedOut reports whether a refused round is dropped. After the first, the following ones do not wait again.
func (s *shortage) hasTimedOut(now time.Time) bool {
	return !s.waitingSince.IsZero() && now.Sub(s.waitingSince) >= spaceTimeout || now.Sub(s.droppedAt).Abs() < shortageMemory
}

// isWaitingForSpace reports whether err, the result of a round, says that the shards have refused the round.
func isWaitingForSpace(err error) bool {
	return errors.Is(err, kv.ErrDiskFull) && !errors.Is(err, ErrZoneDelayed)
}

// updateShortage takes the result of a round.
func (s *Sequencer) updateShortage(err error) {
	now := s.options.Now()
	switch {
	case isWaitingForSpace(err):
		if s.shortage.refusedAt = now; s.shortage.waitingSince.IsZero() {
			s.shortage.waitingSince = now
		}
	case err != nil && !errors.Is(err, ErrZoneDelayed):
	case s.shortage.refusedAt.IsZero() || s.shortage.isActive(now):
		s.shortage.waitingSince = time.Time{}
	default:
		s.shortage = newShortage()
	}
}

// recordShortage takes a complete part of a round, and reports what its zone's history has lost.
func (s *Sequencer) recordShortage(part *zoneRound) {
	if part.isShortOfSpace.Load() {
		s.shortage.refusedAt = s.options.Now()
	}
	if s.shortage.excessSizes[part.zone.ID] = part.excessSize; part.excessSize == 0 {
		delete(s.shortage.excessSizes, part.zone.ID)
	}
	if errors.Is(part.historyErr, errSpaceTimeout) {
		s.shortage.droppedAt = s.options.Now()
	}
	if report := s.options.OnHistoryLoss; report != nil && part.historyErr != nil {
		report(part.zone, part.historyErr)
	} else if report != nil && part.hasTrimmedEarly {
		report(part.zone, errTrimmedEarly)
	}
}

// storeInAdmittedClass calls store, which writes forcedSize bytes that count against shortageAllowance, in the lowest class that the shards admit.
func (z *zoneRound) storeInAdmittedClass(forcedSize int, store func(kv.WriteClass) error) error {
	err := store(kv.ClassClient)
	if !errors.Is(err, kv.ErrDiskFull) {
		return err
	}
	z.isShortOfSpace.Store(true)
	if err = store(kv.ClassReplacement); !errors.Is(err, kv.ErrDiskFull) {
		return err
	}
	if z.shortage.forcedSize.Add(int64(forcedSize)) <= shortageAllowance || forcedSize == 0 {
		err = store(kv.ClassSystem)
	}
	if err != nil {
		z.shortage.forcedSize.Add(-int64(forcedSize))
	}
	if errors.Is(err, kv.ErrDiskFull) && z.shortage.hasTimedOut(z.startedAt) {
		return fmt.Errorf("%w: %w", errSpaceTimeout, err)
	}
	return err
}

// splitForClass divides items into batches that are written one after the other. After a refusal they are small, so that the members
// measure their space in between.
func splitForClass[T any](items []T, class kv.WriteClass, getSize func(T) int) (batches [][]T) {
	start, size := 0, 0
	for index, item := range items {
		if size += getSize(item); class != kv.ClassClient && size >= shortageAllowance || index == len(items)-1 {
			batches, start, size = append(batches, items[start:index+1]), index+1, 0
		}
	}
	return batches
}

// trimExcess follows the write of z.head. After a refusal, it deletes as much of the earlier history as the round has added.
// The next rounds delete the rest, even if they add nothing.
func (z *zoneRound) trimExcess(ctx context.Context) error {
	h := &z.head
	size, addedSize := h.SegmentsSize, max(h.SegmentsSize-z.storedHead.SegmentsSize, 0)
	if z.isShortOfSpace.Load() {
		z.excessSize += min(addedSize, max(z.shortage.addedSize.Add(addedSize)-shortageAllowance, 0))
	}
	excessSize := min(z.excessSize, size-addedSize)
	if excessSize <= 0 {
		return nil
	}
	// After an error, the history is interrupted after this head.
	z.storedHead = new(*h)
	if err := z.log.trimHistory(ctx, h, z.zone, z.round.Time, excessSize); err != nil {
		return err
	}
	if z.excessSize -= size - h.SegmentsSize; h.SegmentsSize <= minHistorySize {
		z.excessSize = min(z.excessSize, 0)
	}
	if z.hasTrimmedEarly = h.SegmentsSize < size; !z.hasTrimmedEarly {
		return nil
	}
	return z.writeHead(ctx)
}
