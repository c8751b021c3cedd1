package zonefile

import (
	"context"
	"encoding/binary"
	"iter"
	"runtime"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/zone"
)

// Zone is a validated zone, encoded as stripes. It holds a temporary file until Close.
type Zone struct {
	Layout zone.Layout
	SOA    zone.SOA
	// RecordCount excludes duplicates.
	RecordCount, StripeCount int64
	// AdjustedTTLCount is the number of records whose TTL was lowered to the lowest of their RRset.
	AdjustedTTLCount int64

	// stripes holds a sequence of name, 4-byte value length, value.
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

// VisitStripes calls visit for every stripe, from several goroutines at once, until it returns an error.
// The arguments are valid only during the call.
func (z *Zone) VisitStripes(ctx context.Context, visit func(name, value []byte) error) error {
	return runParallel(ctx, runtime.GOMAXPROCS(0), bucketCount, func(bucketIndexes iter.Seq[int]) (err error) {
		var buffer []byte
		for bucketIndex := range bucketIndexes {
			for blockIndex := range z.stripes.countBlocks(bucketIndex) {
				if buffer, err = z.stripes.readBlock(buffer[:0], bucketIndex, blockIndex); err != nil {
					return err
				}
				if err := visitBlock(buffer, visit); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func visitBlock(block []byte, visit func(name, value []byte) error) error {
	for len(block) > 0 {
		nameLength := zone.MeasureName(block)
		end := nameLength + 4 + int(binary.LittleEndian.Uint32(block[nameLength:]))
		if err := visit(block[:nameLength], block[nameLength+4:end]); err != nil {
			return err
		}
		block = block[end:]
	}
	return nil
}

// appendStripe appends what visitBlock reads. On an error it appends nothing.
func appendStripe(block []byte, stripe *zone.Stripe, apex []byte) (result, value []byte, err error) {
	start := len(block)
	block = append(append(block, stripe.Name...), 0, 0, 0, 0)
	valueStart := len(block)
	if block, err = stripe.AppendValue(block, apex); err != nil {
		return block[:start], nil, err
	}
	binary.LittleEndian.PutUint32(block[valueStart-4:], uint32(len(block)-valueStart))
	return block, block[valueStart:], nil
}
