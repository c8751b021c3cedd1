package zonefile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// samplesPerBucket is the number of chain keys, for each bucket, from which the buckets' ranges are chosen.
const samplesPerBucket = 16

// buildPages is the third pass, for a signed zone. It sorts the chain records of the stripes, by a
// sample sort whose buckets fit in memory, and adds the pages that index them.
func (z *Zone) buildPages(ctx context.Context) error {
	chain, apex := z.Layout.Chain, z.Layout.Apex
	unsorted, sorted := newSpool(z.stripes.directory, z.stripes.blockSize), newSpool(z.stripes.directory, z.stripes.blockSize)
	defer unsorted.close()
	defer sorted.close()
	summary, err := z.collectEntries(ctx, unsorted)
	if err != nil {
		return err
	}
	if summary.count == 0 {
		return &Error{Err: fmt.Errorf("%w: the zone %s is signed, but has no %s record with the parameters of its apex",
			ErrInvalidChain, zone.FormatName(apex), dns.Type(chain.GetType()))}
	}
	slices.SortFunc(summary.samples, bytes.Compare)
	err = redistribute(ctx, unsorted, sorted, func(key []byte) int {
		rank, _ := slices.BinarySearchFunc(summary.samples, key, bytes.Compare)
		return rank * bucketCount / (len(summary.samples) + 1)
	})
	if err != nil {
		return err
	}
	writer := spoolWriter{spool: z.stripes}
	var encoded []byte
	var writeErr error
	pages := zone.NewPageBuilder(chain, apex, summary.count, summary.last, func(name, value []byte) error {
		encoded, z.StripeCount = appendValue(encoded[:0], name, value), z.StripeCount+1
		writeErr = writer.add(ctx, int(z.StripeCount%bucketCount), encoded)
		return writeErr
	})
	pages.HasOwningLeaves, z.StripeCount = z.Layout.HasOwningLeaves, z.StripeCount-summary.unstoredCount
	for bucketIndex := range bucketCount {
		// The builder keeps the last entries of a bucket, so each has its own buffer.
		buffer, err := sorted.readBucket(nil, bucketIndex)
		if err != nil {
			return err
		}
		var entries []zone.ChainEntry
		for len(buffer) > 0 {
			key, body, size := parseValue(buffer)
			entries, buffer = append(entries, zone.ChainEntry{Key: key, Body: body}), buffer[size:]
		}
		slices.SortFunc(entries, func(a, b zone.ChainEntry) int { return bytes.Compare(a.Key, b.Key) })
		for _, entry := range entries {
			if err := pages.Add(entry); writeErr != nil {
				return writeErr
			} else if err != nil {
				return &Error{Err: fmt.Errorf("%w: %w", ErrInvalidChain, err)}
			}
		}
	}
	if err := pages.Finish(); err != nil {
		return err
	}
	return writer.flush(ctx)
}

// chainSummary describes the entries of a chain.
type chainSummary struct {
	count int
	// unstoredCount is the number of stripes of which getStoredValue leaves nothing.
	unstoredCount int64
	// last has the highest key.
	last    zone.ChainEntry
	samples [][]byte
}

func (s *chainSummary) addEntries(entries []zone.ChainEntry) {
	for index, entry := range entries {
		if s.count++; s.count == 1 || bytes.Compare(entry.Key, s.last.Key) > 0 {
			s.last = entry
		}
		if index%(len(entries)/samplesPerBucket+1) == 0 {
			s.samples = append(s.samples, entry.Key)
		}
	}
}

// findSkippingAnchors returns the anchors for which zone.Chain.SkipsDescendants holds.
func (z *Zone) findSkippingAnchors(ctx context.Context) (map[string]bool, error) {
	isSkipping := map[string]bool{}
	if z.Layout.Chain.IsHashed {
		return isSkipping, nil
	}
	return isSkipping, z.VisitValues(ctx, func(name, value []byte) error {
		if route := z.Layout.Route(name); !route.IsAnchor() {
			return nil
		}
		records, err := zone.ListRecords(value, z.Layout.Apex)
		if len(records) > 0 && len(records[0].Name) == len(name) && z.Layout.Chain.SkipsDescendants(records, z.Layout.Apex) {
			isSkipping[string(name)] = true
		}
		return err
	})
}

// collectEntries copies the chain entries of the stripes to a spool.
func (z *Zone) collectEntries(ctx context.Context, to *spool) (summary chainSummary, _ error) {
	skippingAnchors, err := z.findSkippingAnchors(ctx)
	if err != nil {
		return summary, err
	}
	var mutex sync.Mutex
	err = runParallel(ctx, runtime.GOMAXPROCS(0), bucketCount, func(bucketIndexes iter.Seq[int]) (err error) {
		var input, output []byte
		var entries []zone.ChainEntry
		var decoder zone.Decoder
		for bucketIndex := range bucketIndexes {
			if input, err = z.stripes.readBucket(input[:0], bucketIndex); err != nil {
				return err
			}
			entries, output = entries[:0], output[:0]
			var unstoredCount int64
			for rest := input; len(rest) > 0; decoder.Reset() {
				name, value, size := parseValue(rest)
				stripe, decodeErr := decoder.Decode(value, z.Layout.Apex)
				stored, err := z.getStoredValue(name, value)
				if err = cmp.Or(decodeErr, err); err != nil {
					return err
				}
				if len(stored) == 0 {
					unstoredCount++
				}
				if rest = rest[size:]; !zone.IsBelowAny(stripe.Name, skippingAnchors) {
					entries = z.Layout.Chain.AppendEntries(entries, stripe.Records, z.Layout.Apex)
				}
			}
			for _, entry := range entries {
				output = appendValue(output, entry.Key, entry.Body)
			}
			if err := to.append(bucketIndex, output); err != nil {
				return err
			}
			mutex.Lock()
			summary.addEntries(entries)
			summary.unstoredCount += unstoredCount
			mutex.Unlock()
		}
		return nil
	})
	return summary, err
}

// appendValue appends what parseValue reads.
func appendValue(block, name, value []byte) []byte {
	block = append(binary.LittleEndian.AppendUint16(block, uint16(len(name))), name...)
	return append(binary.LittleEndian.AppendUint32(block, uint32(len(value))), value...)
}
