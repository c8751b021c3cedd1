package zonefile

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Zone is a validated zone, encoded as stripes. It holds a temporary file until Close.
type Zone struct {
	// Layout knows every marker.
	Layout zone.Layout
	SOA    zone.SOA
	// RecordCount excludes duplicates. StripeCount includes the pages of a signed zone.
	RecordCount, StripeCount int64
	// AdjustedTTLCount is the number of records whose TTL was lowered to the lowest of their RRset.
	AdjustedTTLCount int64
	// ClearedTTLCount is the number of records of a master file whose TTL exceeded zone.MaxTTL, and so is 0.
	ClearedTTLCount atomic.Int64

	// stripes holds the stripes and pages as a sequence of 2-byte name length, name, 4-byte value length, value.
	stripes *spool
}

// Counters may be read while a zone is read.
type Counters struct {
	// ParsedBytes counts master file text.
	ParsedBytes atomic.Int64
	// CheckedRecords counts the records that the second pass has encoded.
	CheckedRecords atomic.Int64
}

// Close releases the temporary file.
func (z *Zone) Close() error { return z.stripes.close() }

// VisitValues calls visit for every stripe, but no page, in no particular order. The stripes include the whole chain.
// The arguments are valid only during the call.
func (z *Zone) VisitValues(ctx context.Context, visit func(name, value []byte) error) (err error) {
	var buffer []byte
	for bucketIndex := 0; bucketIndex < bucketCount && err == nil; bucketIndex++ {
		buffer, err = z.stripes.readBucket(buffer[:0], bucketIndex)
		for rest := buffer; len(rest) > 0 && err == nil; {
			name, value, size := parseValue(rest)
			if rest = rest[size:]; !zone.IsPage(value) {
				err = cmp.Or(visit(name, value), context.Cause(ctx))
			}
		}
	}
	return err
}

// VisitStripes calls visit for every stripe and page that is to be stored, in ascending order of rank, until it returns an error.
// The arguments are valid only during the call. getRank runs concurrently, and its results must be
// spread evenly, because 1/1,024 of the range is sorted in memory at a time.
func (z *Zone) VisitStripes(ctx context.Context, getRank func(name []byte) uint32, visit func(name, value []byte) error) error {
	ranked := newSpool(z.stripes.directory, z.stripes.blockSize)
	defer ranked.close()
	err := redistribute(ctx, z.stripes, ranked, func(name []byte) int { return int(uint64(getRank(name)) * bucketCount >> 32) })
	var buffer []byte
	var sortKeys []uint64
	for bucketIndex := 0; bucketIndex < bucketCount && err == nil; bucketIndex++ {
		if buffer, err = ranked.readBucket(buffer[:0], bucketIndex); err != nil {
			return err
		}
		sortKeys = sortKeys[:0]
		for offset := 0; offset < len(buffer); {
			name, _, size := parseValue(buffer[offset:])
			sortKeys, offset = append(sortKeys, uint64(getRank(name))<<32|uint64(offset)), offset+size
		}
		slices.Sort(sortKeys)
		for _, key := range sortKeys {
			name, value, _ := parseValue(buffer[uint32(key):])
			if value, err = z.getStoredValue(name, value); err == nil && len(value) > 0 {
				err = visit(name, value)
			}
			if err != nil {
				return err
			}
		}
		err = context.Cause(ctx)
	}
	return err
}

// getStoredValue returns value without the records that a leaf owns.
func (z *Zone) getStoredValue(name, value []byte) ([]byte, error) {
	if !z.Layout.HasOwningLeaves {
		return value, nil
	}
	return zone.RemoveNSEC3(value, name, z.Layout.Apex)
}

// redistribute copies each named value to the bucket that getBucket returns for its name.
func redistribute(ctx context.Context, from, to *spool, getBucket func(name []byte) int) error {
	return runParallel(ctx, runtime.GOMAXPROCS(0), bucketCount, func(bucketIndexes iter.Seq[int]) (err error) {
		writer := spoolWriter{spool: to}
		var buffer []byte
		for bucketIndex := range bucketIndexes {
			buffer, err = from.readBucket(buffer[:0], bucketIndex)
			for rest := buffer; len(rest) > 0 && err == nil; {
				name, _, size := parseValue(rest)
				err, rest = writer.add(ctx, getBucket(name), rest[:size]), rest[size:]
			}
			if err != nil {
				return err
			}
		}
		return writer.flush(ctx)
	})
}

// parseValue reads the entry at the start of data, and returns its size too.
func parseValue(data []byte) (name, value []byte, size int) {
	nameEnd := 2 + int(binary.LittleEndian.Uint16(data))
	size = nameEnd + 4 + int(binary.LittleEndian.Uint32(data[nameEnd:]))
	return data[2:nameEnd], data[nameEnd+4 : size], size
}

// appendStripe appends what parseValue reads. On an error it appends nothing.
func appendStripe(block []byte, stripe *zone.Stripe, apex []byte) (result, value []byte, err error) {
	start := len(block)
	block = appendValue(block, stripe.Name, nil)
	valueStart := len(block)
	if block, err = stripe.AppendValue(block, apex); err != nil {
		return block[:start], nil, err
	}
	binary.LittleEndian.PutUint32(block[valueStart-4:], uint32(len(block)-valueStart))
	return block, block[valueStart:], nil
}
