package zonefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// maxListedSize bounds the bytes that the names of split points take in a zone's catalog entry, which
	// every process holds. Further split points get split records.
	maxListedSize = 256 << 10
	// smallListedShare leaves most of that to the subtrees that do not fit a bucket. They are found last,
	// and their lookups should not depend on the shard of a split record.
	smallListedShare = 0.25
	// listedOverhead is what the encoding adds to a name.
	listedOverhead = 3
	// maxLargeBuckets bounds the buckets of one partition that are partitioned again at once.
	maxLargeBuckets = 16
)

// builder holds what the workers of both passes share.
type builder struct {
	options Options
	limits  limits
	// records is nil until the apex is known.
	records *partition
	// replacedSOA is nil unless the zone replaces another.
	replacedSOA *zone.SOA
	lines       lineMap
	faults      faultTracker
	// needsApexNS is set for a master file. A list of records may lack them, because clients of the API add them later.
	needsApexNS bool
	hasApexNS   atomic.Bool
	// generatedSize is the sum that Options.MaxGeneratedSize limits.
	generatedSize int

	// mutex guards result during the second pass, except for its apex and its spool.
	mutex      sync.Mutex
	result     *Zone
	listedSize int
	// unwrittenSplitRecords holds the split points whose stripe needs a split record and is not encoded yet.
	unwrittenSplitRecords map[string]bool
}

// buildZone runs read, which is the first pass, and then the second.
func buildZone(ctx context.Context, options Options, read func(*builder) error) (*Zone, error) {
	options.Progress = cmp.Or(options.Progress, new(Counters))
	b := &builder{options: options, limits: *cmp.Or(options.limits, &defaultLimits), unwrittenSplitRecords: map[string]bool{}}
	b.result = &Zone{Layout: zone.Layout{SplitPoints: map[string]bool{}}, stripes: newSpool(options.TemporaryDirectory, b.limits.blockSize)}
	err := read(b)
	if b.records != nil {
		defer b.records.close()
	}
	switch {
	case err != nil:
	case b.records == nil:
		err = &Error{Err: errors.New("the zone has no records, expected at least an SOA record")}
	default:
		err = cmp.Or(b.encodePartition(ctx, b.records), b.faults.getError(), b.writeEmptySplitRecords(), b.records.close())
	}
	if err == nil && b.result.SOA.Data == nil {
		err = &Error{Err: fmt.Errorf("the zone %s has no SOA record at its apex", zone.FormatName(b.result.Layout.Apex))}
	}
	if err == nil && b.needsApexNS && !b.hasApexNS.Load() {
		err = &Error{Err: fmt.Errorf("the zone %s has no NS record at its apex", zone.FormatName(b.result.Layout.Apex))}
	}
	if err == nil && b.result.Layout.Chain != nil {
		b.result.Layout.HasOwningLeaves = options.HasOwningLeaves && b.result.Layout.Chain.IsHashed
		b.result.Layout.Chain.HasBlocks = b.result.Layout.HasOwningLeaves
		err = b.result.buildPages(ctx)
	}
	if err == nil {
		return b.result, nil
	}
	_ = b.result.Close()
	if cause, isFault := errors.AsType[*fault](err); isFault {
		return nil, cause.toError(b.lines)
	}
	return nil, err
}

// encodePartition encodes the buckets that fit in memory, and partitions the others again.
func (b *builder) encodePartition(ctx context.Context, records *partition) error {
	err := runParallel(ctx, runtime.GOMAXPROCS(0), bucketCount, func(bucketIndexes iter.Seq[int]) error {
		encoder := bucketEncoder{builder: b, partition: records}
		for bucketIndex := range bucketIndexes {
			if size := records.buckets[bucketIndex].size; size > 0 && size <= b.limits.bucketSize {
				if err := encoder.encodeBucket(bucketIndex); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Above 80 million names, every bucket is large.
	return runParallel(ctx, min(runtime.GOMAXPROCS(0), maxLargeBuckets), bucketCount, func(bucketIndexes iter.Seq[int]) error {
		for bucketIndex := range bucketIndexes {
			if records.buckets[bucketIndex].size > b.limits.bucketSize {
				if err := b.encodeLargeBucket(ctx, records, bucketIndex); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (b *builder) encodeLargeBucket(ctx context.Context, parent *partition, bucketIndex int) error {
	layout, keptSize, err := b.splitLargeStripes(ctx, parent, bucketIndex)
	if err != nil {
		return err
	}
	if parent.buckets[bucketIndex].size-keptSize <= b.limits.bucketSize/2 {
		return (&bucketEncoder{builder: b, partition: parent}).encodeBucket(bucketIndex)
	}
	child := b.newPartition(layout)
	defer child.close()
	err = runParallel(ctx, runtime.GOMAXPROCS(0), parent.countBlocks(bucketIndex), func(blockIndexes iter.Seq[int]) error {
		writer := child.newWriter()
		err := parent.visitRecords(bucketIndex, blockIndexes, func(record *positionedRecord) error {
			return writer.addRecord(ctx, &record.Record, record.at)
		})
		return cmp.Or(err, writer.flush(ctx))
	})
	if err != nil {
		return err
	}
	return b.encodePartition(ctx, child)
}

// stripeSize describes the records of one stripe, in bytes.
type stripeSize struct{ uncompressed, minEncoded int }

// splitLargeStripes returns the layout in which every stripe that fills half a bucket is a split point, unless its encoding may
// be within the limit. keptSize is the uncompressed size of the largest stripe, or 0 if any has become a split point.
func (b *builder) splitLargeStripes(ctx context.Context, records *partition, bucketIndex int) (layout zone.Layout, keptSize int, err error) {
	layout = zone.Layout{Apex: records.layout.Apex, SplitPoints: map[string]bool{}}
	maps.Copy(layout.SplitPoints, records.layout.SplitPoints)
	sizes := map[string]*stripeSize{}
	isKept := func(size *stripeSize) bool {
		return size.uncompressed <= b.limits.bucketSize/2 || size.minEncoded <= b.limits.stripeSize
	}
	err = runParallel(ctx, 1, records.countBlocks(bucketIndex), func(blockIndexes iter.Seq[int]) error {
		return records.visitRecords(bucketIndex, blockIndexes, func(record *positionedRecord) error {
			stripe := record.getStripe()
			size := sizes[string(stripe)]
			if size == nil {
				size = new(stripeSize)
				sizes[string(stripe)] = size
			}
			size.uncompressed += recordHeaderSize + len(record.Name) + len(record.Data)
			if size.minEncoded += record.GetMinEncodedSize(); isKept(size) {
				return nil
			}
			if len(records.layout.Route(stripe).SplitPoint) == len(stripe) {
				return &fault{at: record.at, err: fmt.Errorf("%w: the records of %s and its wildcard exceed %d bytes", zone.ErrTooLarge, zone.FormatName(stripe), zone.MaxStripeSize)}
			}
			if _, isKnown := layout.SplitPoints[string(stripe)]; isKnown {
				return nil
			}
			layout.SplitPoints[string(stripe)] = false
			b.addSplitPoint(stripe, 1)
			return nil
		})
	})
	for _, size := range sizes {
		if !isKept(size) {
			return layout, 0, err
		}
		keptSize = max(keptSize, size.uncompressed)
	}
	return layout, keptSize, err
}

func (p *partition) visitRecords(bucketIndex int, blockIndexes iter.Seq[int], visit func(*positionedRecord) error) (err error) {
	var buffer []byte
	var record positionedRecord
	for blockIndex := range blockIndexes {
		buffer, err = p.readBlock(buffer[:0], bucketIndex, blockIndex)
		for rest := buffer; len(rest) > 0 && err == nil; {
			rest = record.decode(rest)
			err = visit(&record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addSplitPoint lists name in the catalog if its parent is, and the list stays within share of its limit.
func (b *builder) addSplitPoint(name []byte, share float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	layout := &b.result.Layout
	size := b.listedSize + len(name) + listedOverhead
	if float64(size) <= share*float64(b.limits.listedSize) && !layout.SplitRecords.Find(zone.TrimLabel(name)).Exists {
		layout.SplitPoints[string(name)], b.listedSize = false, size
		return
	}
	layout.SplitRecords.Add(name, zone.SplitRecord{Exists: true})
	b.unwrittenSplitRecords[string(name)] = true
}

// finishSplitPoint records the flag of a split point, and returns the split record for its stripe.
func (b *builder) finishSplitPoint(name []byte, isFlagged bool) (splitRecord zone.SplitRecord) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unwrittenSplitRecords[string(name)] {
		delete(b.unwrittenSplitRecords, string(name))
		splitRecord = zone.SplitRecord{Exists: true, IsFlagged: isFlagged}
		b.result.Layout.SplitRecords.Add(name, splitRecord)
	} else if isFlagged {
		b.result.Layout.SplitPoints[string(name)] = true
	}
	return splitRecord
}

// writeEmptySplitRecords encodes the stripes of the split points that have a split record and no record.
func (b *builder) writeEmptySplitRecords() error {
	for name := range b.unwrittenSplitRecords {
		block, _, err := appendStripe(nil, &zone.Stripe{Name: []byte(name), SplitRecord: zone.SplitRecord{Exists: true}}, b.result.Layout.Apex)
		if err = cmp.Or(err, b.result.stripes.append(int(b.result.StripeCount%bucketCount), block)); err != nil {
			return err
		}
		b.result.StripeCount++
	}
	return nil
}

// adjustSerial gives the apex stripe of an unsigned zone a serial above that of the zone that it replaces.
func (b *builder) adjustSerial(apex *zone.Stripe) {
	apex.StoredAt = cmp.Or(b.options.ClockTime, zone.FixedSerial)
	soa := zone.FindSOA(apex.Records)
	if soa == nil {
		return
	}
	serial := soa.GetSerial() + b.options.SerialIncrement
	if serial == 0 && b.options.SerialIncrement != 0 {
		serial = 1 // RFC 2136, section 7.11
	}
	if b.replacedSOA != nil {
		now := time.Now()
		if b.replacedSOA.FollowsClock() && b.options.ReadTime != nil {
			now = b.options.ReadTime()
		}
		if lowest := b.replacedSOA.GetNextSerial(now.Unix()); !zone.IsSerialNewer(serial, lowest) {
			serial = lowest
		}
	}
	if serial != soa.GetSerial() || b.options.ClockTime != 0 {
		soa.Data = zone.CopyWithSerial(soa.Data, serial)
		apex.RemoveZoneDigest(apex.Name)
	}
}
