package zonefile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// bucketEncoder turns the records of one bucket at a time into stripes.
type bucketEncoder struct {
	builder   *builder
	partition *partition

	input, output []byte
	// sortKeys holds, for each record, 32 bits of its stripe's hash and its offset in input.
	sortKeys []uint64
	run      []positionedRecord
	// records and positions describe the current stripe.
	records   []zone.Record
	positions []position

	recordCount, stripeCount, adjustedTTLCount int64
}

func (e *bucketEncoder) encodeBucket(bucketIndex int) (err error) {
	if e.input, err = e.partition.readBucket(e.input[:0], bucketIndex); err != nil {
		return err
	}
	e.sortByHash()
	for keys := e.sortKeys; len(keys) > 0; {
		e.run = e.run[:0]
		for hash := keys[0] >> 32; len(keys) > 0 && keys[0]>>32 == hash; keys = keys[1:] {
			e.run = append(e.run, positionedRecord{})
			e.run[len(e.run)-1].decode(e.input[uint32(keys[0]):])
		}
		e.encodeRun()
		if len(e.output) >= 4*e.builder.limits.blockSize || len(keys) == 0 {
			if err := e.builder.result.stripes.append(bucketIndex, e.output); err != nil {
				return err
			}
			e.output = e.output[:0]
		}
	}
	e.reportCounts()
	return nil
}

func (e *bucketEncoder) sortByHash() {
	e.sortKeys = e.sortKeys[:0]
	var record positionedRecord
	for rest := e.input; len(rest) > 0; {
		offset := len(e.input) - len(rest)
		rest = record.decode(rest)
		e.sortKeys = append(e.sortKeys, maphash.Bytes(e.partition.seed, record.getStripe())&^math.MaxUint32|uint64(offset))
	}
	slices.Sort(e.sortKeys)
}

func (e *bucketEncoder) reportCounts() {
	e.builder.options.Progress.CheckedRecords.Add(e.recordCount)
	e.builder.mutex.Lock()
	defer e.builder.mutex.Unlock()
	result := e.builder.result
	result.RecordCount += e.recordCount
	result.StripeCount += e.stripeCount
	result.AdjustedTTLCount += e.adjustedTTLCount
	e.recordCount, e.stripeCount, e.adjustedTTLCount = 0, 0, 0
}

// encodeRun encodes the stripes, usually one, whose hashes are equal.
func (e *bucketEncoder) encodeRun() {
	slices.SortFunc(e.run, func(a, b positionedRecord) int {
		return cmp.Or(bytes.Compare(a.getStripe(), b.getStripe()), zone.CompareRecords(&a.Record, &b.Record), cmp.Compare(a.at, b.at))
	})
	for run := e.run; len(run) > 0; {
		name, count := run[0].getStripe(), 1
		for count < len(run) && bytes.Equal(run[count].getStripe(), name) {
			count++
		}
		e.collectRecords(run[:count])
		err := e.checkRecords()
		if err == nil {
			err = e.encodeStripe(name, e.records, len(e.partition.layout.Route(name).SplitPoint) == len(name))
		}
		if err != nil {
			_ = e.builder.faults.merge(err) // Both methods return only faults.
		}
		run = run[count:]
	}
}

// collectRecords drops duplicates, and gives each RRset its lowest TTL (RFC 2181, section 5).
func (e *bucketEncoder) collectRecords(sorted []positionedRecord) {
	e.records, e.positions = e.records[:0], e.positions[:0]
	for len(sorted) > 0 {
		first, count, ttl := &sorted[0], 1, sorted[0].TTL
		for ; count < len(sorted) && sorted[count].Type == first.Type && bytes.Equal(sorted[count].Name, first.Name); count++ {
			ttl = min(ttl, sorted[count].TTL)
		}
		for index := range count {
			record := sorted[index].Record
			if record.TTL != ttl && record.Type != dns.TypeRRSIG {
				record.TTL = ttl
				e.adjustedTTLCount++
			}
			if index == 0 || zone.CompareRecords(&record, &sorted[index-1].Record) != 0 {
				e.records, e.positions = append(e.records, record), append(e.positions, sorted[index].at)
			}
		}
		sorted = sorted[count:]
	}
	e.recordCount += int64(len(e.records))
}

func (e *bucketEncoder) checkRecords() error {
	check := zone.CheckRecords
	if e.builder.options.IsRestore {
		check = zone.CheckStoredRecords
	}
	err := check(e.records, e.partition.layout.Apex)
	cause, isRecordError := errors.AsType[*zone.RecordError](err)
	if !isRecordError {
		return err
	}
	at, other := e.positions[cause.Index], e.positions[cause.OtherIndex]
	if at == other {
		return &fault{at: at, err: err}
	}
	return &fault{at: max(at, other), conflictsWith: min(at, other), err: err}
}

// encodeStripe writes the records as one stripe, or makes name a split point.
func (e *bucketEncoder) encodeStripe(name []byte, records []zone.Record, isSplitPoint bool) error {
	apex, start := e.partition.layout.Apex, len(e.output)
	stripe := zone.Stripe{Name: name, Records: records}
	if len(name) == len(apex) {
		chain, err := zone.FindChain(records, apex)
		if ignores := e.builder.options.IgnoresSignatures; ignores != nil && ignores() {
			chain = nil
		} else if err != nil && !e.builder.options.IsRestore {
			return &fault{at: e.positions[0], err: fmt.Errorf("%w: %w", ErrInvalidChain, err)}
		}
		if chain != nil {
			chain.HasDeltas = chain.IsHashed
		}
		// A signature covers the serial.
		if stripe.StoredAt = zone.FixedSerial; chain == nil {
			e.builder.adjustSerial(&stripe)
		}
		e.builder.result.Layout.Chain = chain
	}
	if isSplitPoint {
		if stripe.SplitRecord = e.builder.finishSplitPoint(name, stripe.HasFlaggedRecord(apex)); len(records) == 0 && !stripe.SplitRecord.Exists {
			return nil
		}
	}
	output, value, err := appendStripe(e.output, &stripe, apex)
	size := len(value)
	if err != nil {
		size = zone.MaxStripeSize
	}
	if !isSplitPoint && stripe.ShouldSplit(size, min(e.builder.options.SplitSize, zone.MaxStripeSize-1)) &&
		(err != nil || canSplit(stripe, apex)) {
		e.output = output[:start]
		return e.splitStripe(&stripe)
	}
	if err != nil {
		return &fault{at: slices.Max(e.positions), err: err}
	}
	e.output = output
	e.stripeCount++
	if len(name) == len(apex) {
		// One goroutine gets here. A missing SOA record is reported after the pass.
		e.builder.result.SOA, _ = zone.ExtractSOA(value, apex)
	}
	return nil
}

// canSplit reports whether every part of stripe is within zone.MaxStripeSize. A part can be larger than the whole, because
// names are compressed against the name of their stripe. Updates then leave the stripe unsplit too.
func canSplit(stripe zone.Stripe, apex []byte) bool {
	uncompressedSize := 0
	for index := range stripe.Records {
		uncompressedSize += recordHeaderSize + len(stripe.Records[index].Name) + len(stripe.Records[index].Data)
	}
	if uncompressedSize <= zone.MaxStripeSize/2 {
		return true
	}
	stripe.Records = slices.Clone(stripe.Records)
	for part := range stripe.Partition() {
		part.SplitRecord.Exists = len(part.Name) == len(stripe.Name)
		if _, err := part.AppendValue(nil, apex); err != nil {
			return false
		}
	}
	return true
}

func (e *bucketEncoder) splitStripe(stripe *zone.Stripe) error {
	e.builder.addSplitPoint(stripe.Name, smallListedShare)
	for part := range stripe.Partition() {
		if err := e.encodeStripe(part.Name, part.Records, len(part.Name) == len(stripe.Name)); err != nil {
			return err
		}
	}
	return nil
}
