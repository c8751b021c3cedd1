package zonefile

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"runtime"
	"slices"
	"sync"
)

const (
	// sampleCount is the number of keys from which the ranges of the buckets are chosen, unless the keys are uniform.
	sampleCount = 16 * bucketCount
	// maxSortedBuckets bounds the buckets that Sorter.Visit holds in memory.
	maxSortedBuckets = 12
)

// Entry is a key and its value in a Sorter.
type Entry struct{ Key, Value []byte }

// Sorter sorts entries by key, in temporary files and on all cores. It holds about a hundredth of them in memory.
type Sorter struct {
	spool *spool
	// isUniform says that the first two bytes of the keys are spread evenly, so that they select a bucket.
	isUniform bool
}

// NewSorter returns an empty Sorter, which the caller must close. With isUniform, each key must start with two bytes of a hash.
func (z *Zone) NewSorter(isUniform bool) *Sorter {
	return &Sorter{spool: z.stripes.newSibling(), isUniform: isUniform}
}

// Close releases the temporary files.
func (s *Sorter) Close() error { return s.spool.close() }

// SortWriter buffers the entries that one goroutine adds to a Sorter.
type SortWriter struct {
	writer    spoolWriter
	isUniform bool
	encoded   []byte
}

// NewWriter is safe for concurrent use.
func (s *Sorter) NewWriter() *SortWriter {
	return &SortWriter{writer: spoolWriter{spool: s.spool}, isUniform: s.isUniform}
}

// Add copies key and value.
func (w *SortWriter) Add(ctx context.Context, key, value []byte) error {
	w.encoded = appendValue(w.encoded[:0], key, value)
	return w.writer.add(ctx, getBucketIndex(key, w.isUniform), w.encoded)
}

// Flush must follow the last Add.
func (w *SortWriter) Flush(ctx context.Context) error { return w.writer.flush(ctx) }

// getBucketIndex keeps the order of uniform keys, and spreads other keys by their hash.
func getBucketIndex(key []byte, isUniform bool) int {
	if isUniform {
		return int(binary.BigEndian.Uint16(key)) * bucketCount >> 16
	}
	return int(crc32.ChecksumIEEE(key) % bucketCount)
}

// Visit passes the entries to visit in ascending order of key, one call at a time, until it returns an error. Those with equal
// keys are in one call. visit may retain them.
func (s *Sorter) Visit(ctx context.Context, visit func(sorted []Entry) error) error {
	ranges := s.spool
	if !s.isUniform {
		ranges = s.spool.newSibling()
		defer ranges.close()
		if err := s.divideBySamples(ctx, ranges); err != nil {
			return err
		}
	}
	type sortedBucket struct {
		entries []Entry
		err     error
	}
	var sorts sync.WaitGroup
	defer sorts.Wait()
	var pending []chan sortedBucket
	for bucketIndex, limit := 0, min(runtime.GOMAXPROCS(0), maxSortedBuckets); bucketIndex < bucketCount || len(pending) > 0; pending = pending[1:] {
		for ; bucketIndex < bucketCount && len(pending) < limit; bucketIndex++ {
			if ranges.buckets[bucketIndex].size > 0 {
				result, index := make(chan sortedBucket, 1), bucketIndex
				pending = append(pending, result)
				sorts.Go(func() {
					entries, err := ranges.readEntries(index)
					slices.SortFunc(entries, func(a, b Entry) int { return bytes.Compare(a.Key, b.Key) })
					result <- sortedBucket{entries, err}
				})
			}
		}
		if len(pending) == 0 {
			break
		}
		next := <-pending[0]
		if next.err == nil {
			next.err = context.Cause(ctx)
		}
		if next.err == nil {
			next.err = visit(next.entries)
		}
		if next.err != nil {
			return next.err
		}
	}
	return nil
}

// readEntries returns the entries of a bucket, in a new buffer.
func (s *spool) readEntries(bucketIndex int) ([]Entry, error) {
	buffer, err := s.readBucket(nil, bucketIndex)
	count := 0
	for rest := buffer; len(rest) > 0; count++ {
		_, _, size := parseValue(rest)
		rest = rest[size:]
	}
	entries := make([]Entry, count)
	for index := range entries {
		key, value, size := parseValue(buffer)
		entries[index], buffer = Entry{slices.Clip(key), slices.Clip(value)}, buffer[size:]
	}
	return entries, err
}

// divideBySamples copies each entry to the bucket of its range of keys. The buckets of s.spool are random samples of the keys.
func (s *Sorter) divideBySamples(ctx context.Context, ranges *spool) error {
	var samples [][]byte
	for bucketIndex := 0; bucketIndex < bucketCount && len(samples) < sampleCount; bucketIndex++ {
		entries, err := s.spool.readEntries(bucketIndex)
		if err != nil {
			return err
		}
		for index := 0; index < len(entries); index += len(entries)/sampleCount + 1 {
			samples = append(samples, bytes.Clone(entries[index].Key))
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	return s.spool.visitEntries(ctx, min(runtime.GOMAXPROCS(0), len(samples)/valuesPerWorker+1), func(entries iter.Seq2[[]byte, []byte]) error {
		writer := spoolWriter{spool: ranges}
		var encoded []byte
		for key, value := range entries {
			rank, _ := slices.BinarySearchFunc(samples, key, bytes.Compare)
			encoded = appendValue(encoded[:0], key, value)
			if err := writer.add(ctx, rank*bucketCount/(len(samples)+1), encoded); err != nil {
				return err
			}
		}
		return writer.flush(ctx)
	})
}

// visitEntries runs work in workerCount goroutines, which share the entries that appendValue has encoded. An entry is valid until the next.
func (s *spool) visitEntries(ctx context.Context, workerCount int, work func(entries iter.Seq2[[]byte, []byte]) error) error {
	return runParallel(ctx, workerCount, bucketCount, func(bucketIndexes iter.Seq[int]) error {
		var block []byte
		var readErr error
		err := work(func(yield func(key, value []byte) bool) {
			for bucketIndex := range bucketIndexes {
				for blockIndex := range s.countBlocks(bucketIndex) {
					if block, readErr = s.readBlock(block[:0], bucketIndex, blockIndex); readErr != nil || ctx.Err() != nil {
						return
					}
					for rest := block; len(rest) > 0; {
						key, value, size := parseValue(rest)
						if rest = rest[size:]; !yield(key, value) {
							return
						}
					}
				}
			}
		})
		if readErr != nil {
			return readErr
		}
		return err
	})
}
