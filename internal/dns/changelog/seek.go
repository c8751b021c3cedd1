package changelog

import (
	"context"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// A history is searched from its newest seal back, because a serial can recur after it has wrapped, and no range may span a gap.
// The search skips the seals of head.Run by bisection, so its duration does not depend on the backlog.

// maxRunDeltaBatches keeps each delta of a serialRun within maxHistoryRead.
const maxRunDeltaBatches = maxHistoryRead / maxBatchSize

// A delta of a history whose segments average largeSegmentSize usually spans up to largeDeltaSegments of them.
const largeSegmentSize, largeDeltaSegments = maxBatchSize / 4, 3

// getSegmentsPerDelta returns the number of segments that a search reads for each delta, so that it seldom needs a further round trip.
func (h *head) getSegmentsPerDelta() uint64 {
	if h.SegmentsSize >= int64(h.NextSegment-h.FirstSegment)*largeSegmentSize {
		return largeDeltaSegments
	}
	return 1
}

// serialRun describes the latest seals. Those after its first one end whole deltas, and their serials ascend without a wrap.
type serialRun struct {
	// FirstBatch has the seal that leads to FirstSerial, and LastBatch the latest seal.
	FirstBatch  uint64 `cbor:"1,keyasint"`
	FirstSerial uint32 `cbor:"2,keyasint"`
	LastBatch   uint64 `cbor:"3,keyasint"`
}

// addSeal ends the delta of the last batch of the tail.
func (h *head) addSeal(closing *seal) {
	last := &h.Tail[len(h.Tail)-1]
	run := serialRun{FirstBatch: last.Number, FirstSerial: closing.To, LastBatch: last.Number}
	if h.Run != nil && h.Serial != nil && *h.Serial == closing.From && !closing.IsPartial && last.Number-h.Run.LastBatch <= maxRunDeltaBatches &&
		zone.IsSerialNewer(closing.To, closing.From) && zone.IsSerialNewer(closing.To, h.Run.FirstSerial) {
		run.FirstBatch, run.FirstSerial = h.Run.FirstBatch, h.Run.FirstSerial
	}
	last.Seal, h.Serial, h.Run = closing, &closing.To, &run
}

// findEnd sets h.end to the position after the seal that leads to the serial last, or after the latest one if last is nil. It returns
// that seal, or nil if there is none.
func (h *History) findEnd(ctx context.Context, last *uint32) (closing *seal, err error) {
	before := position{h.head.NextSegment, h.head.BatchCount}
	if last != nil {
		if before, _, err = h.skipNewerSeals(ctx, before, *last); err != nil {
			return nil, err
		}
	}
	err = h.visitBackward(ctx, before, func(current *batch, segment uint64) bool {
		if current.Seal != nil && (last == nil || current.Seal.To == *last) {
			closing, h.end = current.Seal, position{segment, current.Number + 1}
		}
		return closing == nil && (current.Seal == nil || zone.IsSerialNewer(current.Seal.To, *last))
	})
	return closing, err
}

// findStart sets h.lastStart and h.start for the range from the serial first, or from the oldest delta if that is nil. closing is the seal before h.end.
func (h *History) findStart(ctx context.Context, closing *seal, first *uint32) (isFound bool, err error) {
	if first != nil && !zone.IsSerialNewer(closing.To, *first) {
		return false, nil
	}
	for end := h.end; !closing.IsPartial; end = h.start {
		if first != nil && end == h.lastStart && end != h.end {
			later, laterSeal, err := h.skipNewerSeals(ctx, end, *first)
			if err != nil {
				return false, err
			} else if laterSeal != nil {
				end, closing = later, laterSeal
			}
		}
		start, previous, isWhole, err := h.findDeltaStart(ctx, end)
		if err != nil || !isWhole {
			return first == nil, err
		}
		if h.start = start; end == h.end {
			h.lastStart = start
		}
		if isFound = first != nil && closing.From == *first; isFound || previous == nil || first != nil && !zone.IsSerialNewer(previous.To, *first) {
			break
		}
		closing = previous
	}
	return isFound || first == nil, nil
}

// findDeltaStart returns the start of the delta before end, and the seal before it unless it is the first of the history. isWhole is
// false if the delta is trimmed, or exceeds maxHistoryRead.
func (h *History) findDeltaStart(ctx context.Context, end position) (start position, previous *seal, isWhole bool, err error) {
	size := 0
	err = h.visitBackward(ctx, end, func(current *batch, segment uint64) bool {
		if current.Seal != nil && current.Number+1 < end.batch {
			start, previous, isWhole = position{segment, current.Number + 1}, current.Seal, true
			return false
		}
		size += current.getChangesSize()
		start, isWhole = position{segment, current.Number}, current.Number == 0 && size <= maxHistoryRead
		return size <= maxHistoryRead
	})
	return start, previous, isWhole, err
}

// skipNewerSeals returns an earlier position than end and the seal before it, if head.Run proves that this seal and all up to end are
// newer than serial. Otherwise it returns end and nil.
func (h *History) skipNewerSeals(ctx context.Context, end position, serial uint32) (_ position, closing *seal, _ error) {
	run := h.head.Run
	if run == nil || h.head.Serial == nil || !zone.IsSerialNewer(*h.head.Serial, serial) {
		return end, nil, nil
	}
	// Most searches end within a few segments, so the steps double until they have passed the serial.
	for low, high, step := h.head.FirstSegment, end.segment, uint64(segmentsPerRead); high > low+segmentsPerRead; step *= 2 {
		step = min(step, (high-low)/2)
		after, found, err := h.findNextSeal(ctx, high-step, high)
		switch {
		case err != nil:
			return end, nil, err
		case found == nil:
			high -= step
		case after.batch > run.FirstBatch+1 && zone.IsSerialNewer(found.To, serial):
			end, closing, high = after, found, high-step
		default:
			low = after.segment
		}
	}
	return end, closing, nil
}

// findNextSeal returns the first seal in the segments from first up to end, or nil, and the position after it. A trimmed segment counts
// as a seal before every run.
func (h *History) findNextSeal(ctx context.Context, first, end uint64) (position, *seal, error) {
	for number := first; number < end; number++ {
		segment, err := h.getSegment(ctx, number, number, min(number+min(number-first+h.head.getSegmentsPerDelta(), segmentsPerRead), end))
		if err != nil || segment == nil {
			return position{segment: number}, &seal{}, err
		}
		if index := slices.IndexFunc(segment, func(current batch) bool { return current.Seal != nil }); index >= 0 {
			return position{number, segment[index].Number + 1}, segment[index].Seal, nil
		}
	}
	return position{}, nil, nil
}

// visitBackward passes the batches before end to visit, newest first, until it returns false or one is missing.
func (h *History) visitBackward(ctx context.Context, end position, visit func(current *batch, segment uint64) bool) error {
	for number := end.segment; ; number-- {
		// The reads grow with the distance from the newest segment, which most searches do not leave.
		count := min(max(h.head.NextSegment-number, h.expectedSegments), segmentsPerRead, number+1-h.head.FirstSegment)
		segment, err := h.getSegment(ctx, number, number+1-count, number+1)
		for index := range slices.Backward(segment) {
			if segment[index].Number < end.batch && !visit(&segment[index], number) {
				return nil
			}
		}
		if err != nil || number == h.head.FirstSegment || segment == nil && number < h.head.NextSegment {
			return err
		}
	}
}
