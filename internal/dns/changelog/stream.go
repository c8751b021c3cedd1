package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxCachedBytes of segments stay in memory when further ones are read, so that a short range is read only once.
	maxCachedBytes = 4 << 20
	// memoryRetryDelay separates the attempts to reserve the memory of a delta.
	memoryRetryDelay = 500 * time.Millisecond
)

// ErrMalformedDelta means that the stored changes of a serial cannot be decoded.
var ErrMalformedDelta = errors.New("a delta of the history is malformed")

var errMemoryInUse = fmt.Errorf("other transfers hold the memory for a delta: %w", ErrNoHistory)

// MemoryBudget accounts for the delta that a History holds.
type MemoryBudget interface {
	// TryGrow raises the reservation to size bytes.
	TryGrow(size int) bool
	Release()
}

// History is a range of consecutive deltas of a zone. It reads them on demand, and holds one delta, maxQueuedBytes of others, and at most
// segmentsPerRead segments beyond maxCachedBytes. It is not safe for concurrent use.
type History struct {
	// Budget, unless nil, limits the memory of the deltas.
	Budget MemoryBudget

	log  *Log
	zone *catalog.Zone
	head *head
	// The range consists of the batches from start up to end. Its last delta begins at lastStart.
	start, lastStart, end position
	// cache maps the number of a segment to its batches, or to nil if it is trimmed.
	cache       map[uint64][]batch
	cachedBytes int
	// expectedSegments is about the number of segments from the start of the range on, or 0.
	expectedSegments uint64
	// queuedBytes is the size of the earlier deltas that Visit still holds.
	queuedBytes int
}

// position precedes a batch, which is the first of a later segment unless it is in segment. The head's tail counts as the segment NextSegment.
type position struct{ segment, batch uint64 }

// OpenHistory returns the deltas from the serial first up to the serial last, or ErrNoHistory. If first is nil, the range
// starts at the oldest available delta. If last is nil, it ends at the latest seal.
func (l *Log) OpenHistory(ctx context.Context, served *catalog.Zone, first, last *uint32) (*History, error) {
	state, err := l.readCursorAndHead(ctx, served.ID)
	if err != nil {
		return nil, err
	}
	return l.openHistoryAt(ctx, served, state, first, last)
}

// OpenHistoryAfterSeal is WaitForSeal for serial, followed by OpenHistory from first to the latest seal.
func (l *Log) OpenHistoryAfterSeal(ctx context.Context, served *catalog.Zone, first, serial uint32, timeout time.Duration) (*History, error) {
	state, err := l.waitForSeal(ctx, served.ID, serial, timeout)
	if err != nil {
		return nil, err
	}
	return l.openHistoryAt(ctx, served, state, &first, nil)
}

func (l *Log) openHistoryAt(ctx context.Context, served *catalog.Zone, state *zoneState, first, last *uint32) (*History, error) {
	h, err := l.newHistory(ctx, served, state)
	if err != nil {
		return nil, err
	}
	if first != nil && h.head.TrimmedSerial != nil && zone.IsSerialNewer(*h.head.TrimmedSerial, *first) {
		return nil, ErrNoHistory
	}
	if first != nil && last == nil && h.head.Serial != nil && *first == *h.head.Serial {
		return h, nil
	}
	if first != nil && h.head.Serial != nil {
		h.expectedSegments = uint64(*h.head.Serial-*first) * h.head.getSegmentsPerDelta()
	}
	closing, err := h.findEnd(ctx, last)
	if h.start, h.lastStart = h.end, h.end; err != nil {
		return nil, err
	}
	isFound := first == nil && last == nil
	if closing != nil {
		if isFound = first != nil && last != nil && *first == *last; !isFound {
			isFound, err = h.findStart(ctx, closing, first)
		}
	}
	if err != nil || !isFound {
		return nil, cmp.Or(err, ErrNoHistory)
	}
	return h, nil
}

// IsEmpty reports whether the range has no delta.
func (h *History) IsEmpty() bool { return h.start == h.end }

// ReadLastSOA returns the SOA record at the end of the range, which must not be empty.
func (h *History) ReadLastSOA(ctx context.Context) (zone.Record, error) {
	defer h.releaseMemory()
	batches, _, err := h.readBatches(ctx, h.lastStart)
	if err != nil {
		return zone.Record{}, err
	}
	delta, err := sumChanges(func(visit recordVisitor) error {
		return visitChanges(batches, h.zone, func(event *journal.Event, record *zone.Record, increment int) {
			if record.Type == dns.TypeSOA {
				visit(event, record, increment)
			}
		})
	})
	return delta.Added[0], h.checkDelta(&delta, err)
}

func (h *History) releaseMemory() {
	if h.Budget != nil {
		h.Budget.Release()
	}
}

// sumBatches returns the delta of a result of readParts, without the changes that cancel out.
func (h *History) sumBatches(batches []*batch) (*Delta, error) {
	delta, err := sumChanges(func(visit recordVisitor) error { return visitChanges(batches, h.zone, visit) })
	delta.Time = time.UnixMicro(batches[len(batches)-1].Time)
	return &delta, h.checkDelta(&delta, err)
}

// checkDelta takes the results of sumChanges.
func (h *History) checkDelta(delta *Delta, err error) error {
	if err == nil && (delta.Removed[0].Data == nil || delta.Added[0].Data == nil) {
		err = fmt.Errorf("it lacks an SOA record: %w", ErrNoHistory)
	}
	if err != nil {
		return fmt.Errorf("zone %s: %w: %w", h.zone.Name, ErrMalformedDelta, err)
	}
	return nil
}

// readBatches returns the batches from next up to the following seal, and the position after them.
func (h *History) readBatches(ctx context.Context, next position) (batches []*batch, _ position, _ error) {
	for size := 0; next.segment <= h.end.segment; next.segment++ {
		segment, err := h.getSegment(ctx, next.segment, next.segment, min(next.segment+segmentsPerRead, h.end.segment+1))
		if err != nil {
			return nil, next, err
		}
		for index := range segment {
			current := &segment[index]
			if current.Number != next.batch {
				continue
			}
			batches, size, next.batch = append(batches, current), size+current.getChangesSize(), next.batch+1
			if size > maxHistoryRead || current.Seal != nil && current.Seal.IsPartial {
				return nil, next, ErrNoHistory
			}
			if h.Budget != nil && !h.Budget.TryGrow(h.queuedBytes+size) {
				return nil, next, errMemoryInUse
			}
			if current.Seal != nil {
				return batches, next, nil
			}
		}
		// The segment before the first batch of the range may be trimmed.
		if len(batches) > 0 && segment == nil || len(segment) > 0 && segment[0].Number > next.batch {
			break
		}
	}
	return nil, next, fmt.Errorf("the changes of zone %s were trimmed while they were read: %w", h.zone.Name, ErrNoHistory)
}

// getSegment returns the batches of the segment number, or nil if it is trimmed. Unless that is cached, it reads those from first up to end.
func (h *History) getSegment(ctx context.Context, number, first, end uint64) ([]batch, error) {
	if number == h.head.NextSegment {
		return h.head.Tail, nil
	}
	if segment, isCached := h.cache[number]; isCached {
		return segment, nil
	}
	if h.cachedBytes > maxCachedBytes {
		h.cache, h.cachedBytes = map[uint64][]batch{}, 0
	}
	results, err := h.log.getJournals().ReadValues(ctx, h.log.makeSegmentKeys(h.zone.ID, h.head.Generation, first, min(end, h.head.NextSegment)))
	if err != nil {
		return nil, fmt.Errorf("read the zone's history: %w", err)
	}
	for index, result := range results {
		var segment []batch
		if err := cmp.Or(h.checkServed(ctx, result.CatalogVersion), decodeValue(result.Value, &segment)); err != nil {
			return nil, err
		}
		h.cache[first+uint64(index)], h.cachedBytes = segment, h.cachedBytes+batchOverhead+len(result.Value)
	}
	return h.cache[number], nil
}

// checkServed returns ErrNoHistory if the zone is dead at version, that of a shard which was read. After the purge of a dead
// zone, a sequencer with an old catalog can write a head and segments that lack the changes of the earlier rounds.
func (h *History) checkServed(ctx context.Context, version kv.CatalogVersion) error {
	state, err := h.log.Catalog.WaitForVersion(ctx, version)
	if err == nil && state.IsZoneDead(h.zone.ID) {
		return ErrNoHistory
	}
	return err
}
