package changelog

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxTailSize is the size up to which the newest batches stay in the head, which saves a write per round.
	maxTailSize = 2 << 10
	// maxIdleTailSize replaces it while the newest batches need no serial. It leaves room for a signed serial within maxSystemSegmentSize.
	maxIdleTailSize = 3 * maxTailSize
	// maxBatchSize is exceeded only by a batch of one change, which still fits a value.
	maxBatchSize  = 256 << 10
	batchOverhead = 32
	partOverhead  = 10
	// maxSegmentWithParts bounds a segment together with its parts, which a trim deletes at once.
	maxSegmentWithParts = 16 << 20
	// A history keeps what is newer than minRetention, and minHistorySize bytes, whatever its catalog.HistoryRetention.
	// A lack of disk space or memory overrides the former; see shortage.go.
	minRetention   = time.Minute
	minHistorySize = 1 << 20
	// The default size limit is sizeLimitFactor times the largest size that the zone has had, so that it holds the
	// deletion or the replacement of every record. It is at least minDefaultSizeLimit.
	sizeLimitFactor     = 4
	minDefaultSizeLimit = 64 << 20
	// segmentsPerRead is the number of segments that a trim or a reader fetches at once.
	segmentsPerRead = 16
	// maxTrimmedSegments bounds what one round reads for a trim to 32 MiB.
	maxTrimmedSegments = 128
)

// A zone's history is a sequence of batches. The newest are in the head, and the others in segments.
type head struct {
	Generation uint64 `cbor:"1,keyasint"`
	// Round is the last round that had an event of the zone, and SealedRound the last that had a seal.
	Round       uint64 `cbor:"2,keyasint"`
	SealedRound uint64 `cbor:"13,keyasint"`
	// BatchCount counts all batches so far. The content after the first SealedCount is that of the last
	// serial, and OpenDigest is the change of zone.SumHashes since then.
	BatchCount  uint64 `cbor:"3,keyasint"`
	SealedCount uint64 `cbor:"4,keyasint"`
	OpenDigest  uint64 `cbor:"5,keyasint,omitempty"`
	// Serial is nil before the first seal, and TrimmedSerial until a seal has been trimmed.
	Serial        *uint32 `cbor:"6,keyasint,omitempty"`
	TrimmedSerial *uint32 `cbor:"7,keyasint,omitempty"`
	// The segments from FirstSegment up to NextSegment exist, and have SegmentsSize bytes.
	FirstSegment uint64  `cbor:"8,keyasint,omitempty"`
	NextSegment  uint64  `cbor:"9,keyasint,omitempty"`
	SegmentsSize int64   `cbor:"10,keyasint,omitempty"`
	Tail         []batch `cbor:"11,keyasint,omitempty"`
	// TrimTime is the Unix microsecond before which nothing needs to be trimmed.
	TrimTime int64 `cbor:"12,keyasint,omitempty"`
	// Growth is the change of the zone's size in bytes during the generation, and PeakGrowth its highest value.
	Growth     int64 `cbor:"14,keyasint,omitempty"`
	PeakGrowth int64 `cbor:"15,keyasint,omitempty"`
	// HasPlainChanges says that an update has changed the content but not the serial, and that no serial is known to have become
	// visible after it. SerialAfterChanges, unless nil, is one that the apex showed after all such changes were visible.
	HasPlainChanges    bool    `cbor:"16,keyasint,omitempty"`
	SerialAfterChanges *uint32 `cbor:"17,keyasint,omitempty"`
	// IsSerialAmbiguous says that lookups may have shown Serial before one of its changes. Another serial must follow.
	IsSerialAmbiguous bool `cbor:"18,keyasint,omitempty"`
	// AheadSealCount is the number of the journal's next changes of the serial that are seals already.
	AheadSealCount int `cbor:"29,keyasint,omitempty"`
	// SignatureDigest is the result of zone.SumSOASignatures for the last change that has any.
	SignatureDigest uint64 `cbor:"20,keyasint,omitempty"`
	// IsInterrupted says that changes since the last seal are missing.
	IsInterrupted bool `cbor:"21,keyasint,omitempty"`
	// Run is nil before the first seal at kv.Format4.
	Run *serialRun `cbor:"30,keyasint,omitempty"`

	version kv.Index
	// catalogVersion is that of the shard when the head was read.
	catalogVersion kv.CatalogVersion
}

// batch holds changes of one round, in the order of their keys' journals.
type batch struct {
	Number uint64 `cbor:"1,keyasint"`
	// Time is the cursor's.
	Time    int64  `cbor:"2,keyasint"`
	Changes []byte `cbor:"3,keyasint"`
	// Seal is set in the last batch of a round that changed the SOA record.
	Seal *seal `cbor:"4,keyasint,omitempty"`
	// Parts lists further changes, which the shards hold. The suffixes of their keys count from FirstPart. Both need kv.Format4.
	Parts     []part `cbor:"5,keyasint,omitempty"`
	FirstPart uint64 `cbor:"6,keyasint,omitempty"`
}

// getChangesSize includes the parts.
func (b *batch) getChangesSize() int {
	size := len(b.Changes)
	for _, listed := range b.Parts {
		size += listed.Size
	}
	return size
}

// seal ends the batches that lead from one serial to the next.
type seal struct {
	From uint32 `cbor:"1,keyasint"`
	To   uint32 `cbor:"2,keyasint"`
	// IsPartial says that changes since From precede the generation.
	IsPartial bool `cbor:"3,keyasint,omitempty"`
}

func (h *head) isSealed() bool { return h.SealedCount == h.BatchCount }

// precedesFirstSeal reports whether the zone has got no serial since an interruption, or since the start of a
// generation that is younger than the zone. It may then have changes that no history shows.
func (h *head) precedesFirstSeal(served *catalog.Zone, current *cursor) bool {
	return h.IsInterrupted || h.Serial == nil && served.Version <= current.StartVersion
}

// needsSerial reports whether lookups may have shown the present serial with two contents.
func (h *head) needsSerial(served *catalog.Zone, current *cursor) bool {
	return !h.isSealed() || h.IsSerialAmbiguous || h.precedesFirstSeal(served, current)
}

func (l *Log) makeApexKey(served *catalog.Zone) kv.Key {
	return l.Catalog.GetState().MakeKey(served.ID, served.Layout.Apex)
}

// measureBatches returns the bytes that batches take in the cluster.
func measureBatches(batches []batch) (size int) {
	for index := range batches {
		size += batchOverhead + batches[index].getChangesSize()
	}
	return size
}

// measureListing is measureBatches without the values of the parts.
func measureListing(batches []batch) (size int) {
	for index := range batches {
		size += batchOverhead + len(batches[index].Changes) + partOverhead*len(batches[index].Parts)
	}
	return size
}

func (l *Log) makeHistoryKey(id kv.ZoneID, name []byte) kv.Key {
	return l.Catalog.GetState().MakeKey(id.GetChangelogZone(), name)
}

func (l *Log) makeHeadKey(id kv.ZoneID) kv.Key { return l.makeHistoryKey(id, []byte("head")) }

func (l *Log) makeSizeKey(id kv.ZoneID) kv.Key { return l.makeHistoryKey(id, []byte("size")) }

func (l *Log) makeSegmentKeys(id kv.ZoneID, generation, first, end uint64) (keys []kv.Key) {
	for number := first; number < end; number++ {
		keys = append(keys, l.makeHistoryKey(id, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, generation), number)))
	}
	return keys
}

// readHead returns an empty head for a zone that has none in generation, and together with errMalformed.
func (l *Log) readHead(ctx context.Context, generation uint64, id kv.ZoneID) (h head, err error) {
	results, err := l.Store.Read(ctx, l.makeHeadKey(id))
	if err != nil {
		return head{Generation: generation}, fmt.Errorf("read the zone's history: %w", err)
	}
	err = decodeValue(results[0].Value, &h)
	if err != nil || h.Generation != generation {
		h = head{Generation: generation}
	}
	h.version, h.catalogVersion = results[0].Version, results[0].CatalogVersion
	return h, err
}

// readSizeLimit returns the number of bytes beyond which the history of h drops its oldest changes.
func (l *Log) readSizeLimit(ctx context.Context, h *head, id kv.ZoneID, retention catalog.HistoryRetention) (int64, error) {
	if retention.MaxMiB != 0 {
		return int64(retention.MaxMiB) << 20, nil
	}
	results, err := l.Store.Read(ctx, l.makeSizeKey(id))
	if err != nil {
		return 0, err
	}
	var importedSize int64
	err = decodeValue(results[0].Value, &importedSize)
	// Growth before the generation is unknown, but the zone had at least the bytes that it has lost since.
	return max(sizeLimitFactor*(max(importedSize, -h.Growth)+h.PeakGrowth), minDefaultSizeLimit), err
}

// MeasureHistory returns the size of a zone's history and its limit under retention, in bytes.
func (l *Log) MeasureHistory(ctx context.Context, id kv.ZoneID, retention catalog.HistoryRetention) (size, limit int64, err error) {
	state, err := l.readCursorAndHead(ctx, id)
	if err != nil {
		return 0, 0, err
	}
	limit, err = l.readSizeLimit(ctx, state.head, id, retention)
	return state.head.SegmentsSize + int64(measureBatches(state.head.Tail)), limit, err
}

// RecordZoneSize stores the bytes of an imported zone's stripes, from which the size limit of its history follows.
func (l *Log) RecordZoneSize(ctx context.Context, id kv.ZoneID, size int64) error {
	if size <= minHistorySize {
		return nil
	}
	return l.storeItems(ctx, kv.ClassSystem, []kv.Item{{Key: l.makeSizeKey(id), Value: encodeValue(&size)}})
}

// storeItems writes or deletes values unconditionally.
func (l *Log) storeItems(ctx context.Context, class kv.WriteClass, items []kv.Item) error {
	writes := make([]kv.Write, len(items))
	for index, item := range items {
		writes[index] = kv.Write{
			Kind: kv.WriteLoad, Class: class, Shard: item.Key.Shard(l.Catalog.GetState().ShardCount), Items: []kv.Item{item},
			SkipsArbiter: true,
		}
	}
	return l.writeInBatches(ctx, writes, func(result *kv.WriteResult) error { return result.Err })
}

// storeSegments stores the segments that follow from the head of headVersion. An interrupted attempt may have stored others
// under the same keys. They are replaced only after storeRound and while that head is current, so no late write changes a segment that a head lists.
func (l *Log) storeSegments(
	ctx context.Context, id kv.ZoneID, headVersion kv.Index, segments []kv.Item, class kv.WriteClass, storeRound func() error,
) error {
	newWrite := func(segment kv.Item, version kv.Index) kv.Write {
		write := newSwap(segment.Key, version, segment.Value)
		write.Class = class
		return write
	}
	var creations, replacements []kv.Write
	for _, segment := range segments {
		creations = append(creations, newWrite(segment, 0))
	}
	err := l.writeInBatches(ctx, creations, func(result *kv.WriteResult) error {
		if result.Outcome == kv.VersionMismatch {
			replacements = append(replacements, newWrite(segments[0], result.Version))
		}
		segments = segments[1:]
		return result.Err
	})
	if err != nil || len(replacements) == 0 {
		return err
	}
	if err := storeRound(); err != nil {
		return err
	}
	if results, err := l.Store.Read(ctx, l.makeHeadKey(id)); err != nil || results[0].Version != headVersion {
		return cmp.Or(err, errSuperseded)
	}
	return l.writeInBatches(ctx, replacements, checkSwap)
}

func (l *Log) moveTailToSegments(h *head, id kv.ZoneID) (segments []kv.Item) {
	if size := measureBatches(h.Tail); size <= maxTailSize || size <= maxIdleTailSize && h.isSealed() && h.Tail[len(h.Tail)-1].Seal == nil {
		return nil
	}
	for len(h.Tail) > 0 {
		count := 1
		for count < len(h.Tail) && measureListing(h.Tail[:count+1]) <= maxBatchSize && measureBatches(h.Tail[:count+1]) <= maxSegmentWithParts {
			count++
		}
		key := l.makeSegmentKeys(id, h.Generation, h.NextSegment, h.NextSegment+1)[0]
		segments = append(segments, kv.Item{Key: key, Value: encodeValue(new(h.Tail[:count]))})
		h.NextSegment, h.SegmentsSize, h.Tail = h.NextSegment+1, h.SegmentsSize+int64(measureBatches(h.Tail[:count])), h.Tail[count:]
	}
	h.Tail = nil // An empty slice would keep the batches in memory.
	return segments
}

func (h *head) isTrimDue(now int64, isShortOfSpace bool) bool {
	return h.SegmentsSize > minHistorySize && (now >= h.TrimTime || isShortOfSpace)
}

// trimHistory removes old segments from h, and deletes them. It ignores the zone's retention and minRetention until
// it has removed excessSize bytes.
func (l *Log) trimHistory(ctx context.Context, h *head, served *catalog.Zone, now, excessSize int64) error {
	isShortOfSpace, targetSize := excessSize > 0, h.SegmentsSize-excessSize
	if !h.isTrimDue(now, isShortOfSpace) {
		return nil
	}
	// A rebuild needs every change since the start of its copy.
	if !isShortOfSpace && l.Catalog.GetState().IsStaged(served.Name) {
		return nil
	}
	retention := served.GetSettings().History
	sizeLimit, err := l.readSizeLimit(ctx, h, served.ID, retention)
	if err != nil {
		return err
	}
	count := uint64(segmentsPerRead)
	switch {
	case isShortOfSpace:
		// The oldest segments may be smaller than the average.
		count = min(count+uint64(excessSize)*(h.NextSegment-h.FirstSegment)/uint64(h.SegmentsSize), maxTrimmedSegments)
	case h.SegmentsSize > sizeLimit && h.TrimTime == 0:
		count = maxTrimmedSegments // The last trim was incomplete, so the history grows faster than it removed.
	case h.SegmentsSize <= sizeLimit && h.TrimTime != 0:
		count = 1 // The last trim was complete, so this one probably finds nothing.
	}
	keys := l.makeSegmentKeys(served.ID, h.Generation, h.FirstSegment, min(h.NextSegment, h.FirstSegment+count))
	results, err := l.getJournals().ReadValues(ctx, keys)
	h.TrimTime = 0
	// Splits and notes after the latest seal count as sealed, but the next delta begins at that seal.
	firstKeptBatch := h.SealedCount
	if h.Serial != nil && h.Run != nil && !isShortOfSpace {
		firstKeptBatch = min(firstKeptBatch, h.Run.LastBatch)
	}
	var deletions, parts []kv.Key
	for index := 0; index < len(keys) && err == nil; index++ {
		var batches []batch
		if err = decodeValue(results[index].Value, &batches); len(batches) == 0 {
			// An interrupted round has deleted it.
			h.SegmentsSize -= h.SegmentsSize / int64(h.NextSegment-h.FirstSegment)
		} else if last := batches[len(batches)-1]; last.Number >= firstKeptBatch || h.SegmentsSize <= minHistorySize || h.SegmentsSize <= targetSize &&
			(now-last.Time < minRetention.Microseconds() || h.SegmentsSize <= sizeLimit && now-last.Time < retention.GetDuration().Microseconds()) {
			h.TrimTime = now + time.Second.Microseconds()
			break
		}
		for _, trimmed := range batches {
			if parts = append(parts, l.listPartKeys(served.ID, &trimmed)...); trimmed.Seal != nil {
				h.TrimmedSerial = &trimmed.Seal.To
			}
		}
		h.FirstSegment, h.SegmentsSize = h.FirstSegment+1, h.SegmentsSize-int64(measureBatches(batches))
		deletions = append(deletions, keys[index])
	}
	// Only its segment names a part.
	if err := l.deleteKeys(ctx, parts); err != nil {
		return err
	}
	return cmp.Or(err, l.deleteKeys(ctx, deletions))
}
