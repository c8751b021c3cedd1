package zonefile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// buildPages is the third pass, for a signed zone. It sorts the chain records of the stripes, and adds the pages that index them.
func (z *Zone) buildPages(ctx context.Context) error {
	chain, apex := z.Layout.Chain, z.Layout.Apex
	sorter := z.NewSorter(chain.IsHashed)
	defer sorter.Close()
	summary, err := z.collectEntries(ctx, sorter)
	if err != nil {
		return err
	}
	if summary.count == 0 {
		return &Error{Err: fmt.Errorf("%w: the zone %s is signed, but has no %s record with the parameters of its apex",
			ErrInvalidChain, zone.FormatName(apex), dns.Type(chain.GetType()))}
	}
	writer := spoolWriter{spool: z.stripes}
	var encoded []byte
	var writeErr error
	pages := nsec.NewPageBuilder(chain, apex, summary.count, summary.last, func(name, value []byte) error {
		encoded, z.StripeCount = appendValue(encoded[:0], name, value), z.StripeCount+1
		writeErr = writer.add(ctx, int(z.StripeCount/pagesPerAppend%bucketCount), encoded)
		return writeErr
	})
	pages.HasOwningLeaves, z.StripeCount = z.Layout.HasOwningLeaves, z.StripeCount-summary.unstoredCount
	err = sorter.Visit(ctx, func(sorted []Entry) error {
		for _, entry := range sorted {
			if err := pages.Add(nsec.ChainEntry{Key: entry.Key, Body: entry.Value}); writeErr != nil {
				return writeErr
			} else if err != nil {
				return &Error{Err: fmt.Errorf("%w: %w", ErrInvalidChain, err)}
			}
		}
		return nil
	})
	if err == nil {
		err = pages.Finish()
	}
	return cmp.Or(err, writer.flush(ctx))
}

// pagesPerAppend is the number of consecutive pages that go to one bucket.
const pagesPerAppend = 8

// chainSummary describes the entries of a chain.
type chainSummary struct {
	count int
	// unstoredCount is the number of stripes of which getStoredValue leaves nothing.
	unstoredCount int64
	// last has the highest key.
	last nsec.ChainEntry
}

func (s *chainSummary) merge(other chainSummary) {
	if other.count > 0 && (s.count == 0 || bytes.Compare(other.last.Key, s.last.Key) > 0) {
		s.last = other.last
	}
	s.count, s.unstoredCount = s.count+other.count, s.unstoredCount+other.unstoredCount
}

// findSkippingSplitPoints returns the split points for which zone.SkipsDescendants holds.
func (z *Zone) findSkippingSplitPoints(ctx context.Context) (map[string]bool, error) {
	isSkipping := map[string]bool{}
	if z.Layout.Chain.IsHashed {
		return isSkipping, nil
	}
	return isSkipping, z.VisitSplitPoints(ctx, func(name []byte, records []zone.Record) {
		if len(records) > 0 && len(records[0].Name) == len(name) && zone.SkipsDescendants(z.Layout.Chain, records, z.Layout.Apex) {
			isSkipping[string(name)] = true
		}
	})
}

// VisitSplitPoints passes the stripes of the apex and the split points to visit, one call at a time. visit may retain the records.
func (z *Zone) VisitSplitPoints(ctx context.Context, visit func(name []byte, records []zone.Record)) error {
	var mutex sync.Mutex
	return z.ShareValues(ctx, runtime.GOMAXPROCS(0), func(values Values) error {
		for name, value := range values {
			if route := z.Layout.Route(name); !route.IsSplitPoint() {
				continue
			}
			records, err := zone.ListRecords(slices.Clone(value), z.Layout.Apex)
			if err != nil {
				return err
			}
			mutex.Lock()
			visit(name, records)
			mutex.Unlock()
		}
		return nil
	})
}

// collectEntries adds the chain entries of the stripes to sorter.
func (z *Zone) collectEntries(ctx context.Context, sorter *Sorter) (summary chainSummary, _ error) {
	skippingSplitPoints, err := z.findSkippingSplitPoints(ctx)
	if err != nil {
		return summary, err
	}
	var mutex sync.Mutex
	err = z.ShareValues(ctx, runtime.GOMAXPROCS(0), func(values Values) error {
		var entries []nsec.ChainEntry
		var decoder zone.Decoder
		var own chainSummary
		writer := sorter.NewWriter()
		for name, value := range values {
			decoder.Reset()
			stripe, decodeErr := decoder.Decode(value, z.Layout.Apex)
			stored, err := z.getStoredValue(name, value)
			if err = cmp.Or(decodeErr, err); err != nil {
				return err
			}
			if len(stored) == 0 {
				own.unstoredCount++
			}
			if zone.IsBelowAny(stripe.Name, skippingSplitPoints) {
				continue
			}
			entries = zone.AppendChainEntries(entries[:0], z.Layout.Chain, stripe.Records, z.Layout.Apex)
			for _, entry := range entries {
				own.merge(chainSummary{count: 1, last: entry})
				if err := writer.Add(ctx, entry.Key, entry.Body); err != nil {
					return err
				}
			}
		}
		mutex.Lock()
		summary.merge(own)
		mutex.Unlock()
		return writer.Flush(ctx)
	})
	return summary, err
}

// appendValue appends what parseValue reads.
func appendValue(block, name, value []byte) []byte {
	block = append(binary.LittleEndian.AppendUint16(block, uint16(len(name))), name...)
	return append(binary.LittleEndian.AppendUint32(block, uint32(len(value))), value...)
}
