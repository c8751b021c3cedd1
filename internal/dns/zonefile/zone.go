package zonefile

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Zone is a validated zone, encoded as stripes. It holds temporary files until Close.
type Zone struct {
	// Layout knows every split record.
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

// Close releases the temporary files.
func (z *Zone) Close() error { return z.stripes.close() }

// valuesPerWorker keeps a small zone from starting many goroutines, each of which has buffers.
const valuesPerWorker = 256

// Values yields names with their stripes. Both are valid until the next.
type Values = iter.Seq2[[]byte, []byte]

// ShareValues runs work in up to workerCount goroutines, which share the stripes in no particular order. The stripes include the
// whole chain. The values of all goroutines end after an error of one.
func (z *Zone) ShareValues(ctx context.Context, workerCount int, work func(values Values) error) error {
	return z.stripes.visitEntries(ctx, min(workerCount, int(z.StripeCount/valuesPerWorker)+1), func(values Values) error {
		return work(func(yield func(name, value []byte) bool) {
			for name, value := range values {
				if !nsec.IsPage(value) && !yield(name, value) {
					return
				}
			}
		})
	})
}

// recordsPerBatch makes the signatures of a Batch take about 10 ms, far more than the round trip to a signer.
const recordsPerBatch = 512

// Batch holds decoded stripes. It is valid until the next.
type Batch struct {
	Stripes []zone.Stripe
	// Records holds those of all Stripes.
	Records []zone.Record
}

// ShareRecords is ShareValues for decoded stripes.
func (z *Zone) ShareRecords(ctx context.Context, workerCount int, work func(batches iter.Seq[Batch]) error) error {
	return z.ShareValues(ctx, workerCount, func(values Values) error {
		var decodeErr error
		err := work(func(yield func(Batch) bool) {
			var batch Batch
			var decoder zone.Decoder
			// copies holds the values, to which the records refer. When it grows, earlier records keep the old array.
			var copies []byte
			for _, value := range values {
				copies = append(copies, value...)
				var stripe zone.Stripe
				if stripe, decodeErr = decoder.Decode(slices.Clip(copies[len(copies)-len(value):]), z.Layout.Apex); decodeErr != nil {
					return
				}
				stripe.Records = slices.Clip(stripe.Records)
				if batch = (Batch{append(batch.Stripes, stripe), append(batch.Records, stripe.Records...)}); len(batch.Records) < recordsPerBatch {
					continue
				}
				if !yield(batch) {
					return
				}
				batch, copies = Batch{batch.Stripes[:0], batch.Records[:0]}, copies[:0]
				decoder.Reset()
			}
			if len(batch.Stripes) > 0 {
				yield(batch)
			}
		})
		return cmp.Or(decodeErr, err)
	})
}

// VisitValues is ShareValues with one goroutine, which calls visit.
func (z *Zone) VisitValues(ctx context.Context, visit func(name, value []byte) error) error {
	return z.ShareValues(ctx, 1, func(values Values) error {
		for name, value := range values {
			if err := visit(name, value); err != nil {
				return err
			}
		}
		return nil
	})
}

// VisitSorted calls visit for every stripe and page that is to be stored, in ascending order of key and until it returns an error.
// appendKey runs concurrently, and before the first visit. It appends a key that starts with a hash, or nothing to omit the value.
func (z *Zone) VisitSorted(ctx context.Context, appendKey func(dst, name, value []byte) []byte, visit func(key, value []byte) error) error {
	sorter := z.NewSorter(true)
	defer sorter.Close()
	err := z.stripes.visitEntries(ctx, min(runtime.GOMAXPROCS(0), int(z.StripeCount/valuesPerWorker)+1), func(values Values) error {
		writer := sorter.NewWriter()
		var key []byte
		for name, value := range values {
			stored, err := z.getStoredValue(name, value)
			if err == nil && len(stored) > 0 {
				if key = appendKey(key[:0], name, stored); len(key) > 0 {
					err = writer.Add(ctx, key, stored)
				}
			}
			if err != nil {
				return err
			}
		}
		return writer.Flush(ctx)
	})
	if err != nil {
		return err
	}
	return sorter.Visit(ctx, func(sorted []Entry) (err error) {
		for index := 0; index < len(sorted) && err == nil; index++ {
			err = visit(sorted[index].Key, sorted[index].Value)
		}
		return err
	})
}

// VisitStripes is VisitSorted in the order of getRank, and passes names in place of keys.
func (z *Zone) VisitStripes(ctx context.Context, getRank func(name []byte) uint32, visit func(name, value []byte) error) error {
	const rankSize = 4
	appendKey := func(dst, name, _ []byte) []byte {
		return append(binary.BigEndian.AppendUint32(dst, getRank(name)), name...)
	}
	return z.VisitSorted(ctx, appendKey, func(key, value []byte) error { return visit(key[rankSize:], value) })
}

// getStoredValue returns value without the records that a leaf owns.
func (z *Zone) getStoredValue(name, value []byte) ([]byte, error) {
	if !z.Layout.HasOwningLeaves {
		return value, nil
	}
	return zone.RemoveNSEC3(value, name, z.Layout.Apex)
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
