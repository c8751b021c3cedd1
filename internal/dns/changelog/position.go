package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog"
)

// ErrAmbiguousSerial means that a serial names no single content, because it was lowered by the steps of RFC 1982 and then recurred.
var ErrAmbiguousSerial = errors.New("the zone has had that serial more than once")

// Position precedes a batch of a zone's history. Unlike a serial, it never recurs.
type Position struct{ Generation, Segment, Batch uint64 }

func (h *History) exportPosition(p position) Position {
	return Position{Generation: h.head.Generation, Segment: p.segment, Batch: p.batch}
}

// GetStart returns the position before the range, which must not be empty.
func (h *History) GetStart() Position { return h.exportPosition(h.start) }

// GetEnd returns the position after the range, which must not be empty.
func (h *History) GetEnd() Position { return h.exportPosition(h.end) }

// newHistory returns an empty range.
func (l *Log) newHistory(ctx context.Context, served *catalog.Zone, state *zoneState) (*History, error) {
	h := &History{log: l, zone: served, head: state.head, cache: map[uint64][]batch{}}
	return h, h.checkServed(ctx, h.head.catalogVersion)
}

func (l *Log) readHistory(ctx context.Context, served *catalog.Zone) (*History, error) {
	state, err := l.readCursorAndHead(ctx, served.ID)
	if err != nil {
		return nil, err
	}
	return l.newHistory(ctx, served, state)
}

// ReadEnd returns the position after all changes that the history has, with or without a serial.
func (l *Log) ReadEnd(ctx context.Context, served *catalog.Zone) (Position, error) {
	h, err := l.readHistory(ctx, served)
	if err != nil {
		return Position{}, err
	}
	return h.exportPosition(position{h.head.NextSegment, h.head.BatchCount}), nil
}

// FindPosition returns the start of the range of OpenHistory. isServed says that the apex has shown serial, and that WaitForSeal has followed.
func (l *Log) FindPosition(ctx context.Context, served *catalog.Zone, serial uint32, last *uint32, isServed bool) (Position, error) {
	state, err := l.readCursorAndHead(ctx, served.ID)
	if err != nil {
		return Position{}, err
	}
	if latest := state.head.Serial; latest == nil && isServed || latest != nil && *latest == serial {
		h, err := l.newHistory(ctx, served, state)
		if err == nil {
			_, err = h.findEnd(ctx, nil)
		}
		return h.GetEnd(), err
	}
	h, err := l.openHistoryAt(ctx, served, state, &serial, last)
	if err != nil {
		return Position{}, err
	}
	return h.GetStart(), nil
}

// CheckUnique returns ErrAmbiguousSerial and ErrNoHistory if a delta before start, the result of FindPosition, also begins at serial.
func (l *Log) CheckUnique(ctx context.Context, served *catalog.Zone, serial uint32, start Position) error {
	h, err := l.readHistory(ctx, served)
	if err != nil {
		return err
	}
	// The serials of the run are distinct, so most histories need one read.
	endBatch := start.Batch
	if h.head.Run != nil {
		endBatch = min(endBatch, h.head.Run.FirstBatch+1)
	}
	for number, count := h.head.FirstSegment, uint64(1); number <= h.head.NextSegment; number, count = number+1, segmentsPerRead {
		segment, err := h.getSegment(ctx, number, number, number+count)
		if err != nil {
			return err
		}
		for _, current := range segment {
			// sealGap leaves From 0.
			if closing := current.Seal; current.Number < endBatch && closing != nil && closing.From == serial && (serial != 0 || !closing.IsPartial) {
				return fmt.Errorf("%w exactly once: %w", ErrNoHistory, ErrAmbiguousSerial)
			} else if current.Number+1 >= endBatch {
				return nil
			}
		}
	}
	return nil
}

// OpenHistoryAt is OpenHistory from start, which follows a seal. Its range is for VisitSteps, which reports a gap in it.
func (l *Log) OpenHistoryAt(ctx context.Context, served *catalog.Zone, start Position, last *uint32) (*History, error) {
	h, err := l.readHistory(ctx, served)
	if err != nil {
		return nil, err
	}
	if err := h.setStart(start); err != nil {
		return nil, err
	}
	if last == nil && h.head.Serial != nil && h.head.Run != nil && h.head.Run.LastBatch+1 == start.Batch {
		return h, nil
	}
	closing, err := h.findEnd(ctx, last)
	switch {
	case err == nil && closing == nil && last == nil && h.head.FirstSegment <= start.Segment:
		h.end = h.start
	case err != nil || closing == nil || h.end.batch < start.Batch:
		return nil, cmp.Or(err, ErrNoHistory)
	}
	return h, nil
}

// setStart makes the range the empty one at start.
func (h *History) setStart(start Position) error {
	if start.Generation != h.head.Generation || start.Batch > h.head.BatchCount {
		return ErrNoHistory
	}
	h.start = position{max(start.Segment, h.head.FirstSegment), start.Batch}
	h.end = h.start
	return nil
}
