package journal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// The reads in flight share their queues with lookups. They are bounded by readBatchSize, or in a larger cluster by
	// readsPerShard and maxReadBatchSize. A kv.Store performs the reads of one call in steps of keysPerCall.
	readBatchSize    = 1024
	readsPerShard    = 32
	maxReadBatchSize = 4096
	keysPerCall      = 512
	// A batch of values starts with firstBatchSize, and grows by batchGrowthFactor while it stays below maxBatchBytes. After a failure it
	// shrinks, because large values can overload the reader. Only the failure of a single read is final.
	firstBatchSize    = 128
	batchGrowthFactor = 4
	maxBatchBytes     = 4 << 20
	batchRetryDelay   = 20 * time.Millisecond
	// maxTrimCount keeps one deletion far below kv.MaxWriteSize.
	maxTrimCount = 8192
	// acknowledgementDelay is about the time by which followers apply an entry after their leader.
	acknowledgementDelay = 5 * time.Millisecond
	// unusedSuffix never has a value.
	unusedSuffix = FirstRecord - 1
)

// Journals reads and trims the journals of all data shards. A slice of positions is indexed by the shard ID minus 1.
type Journals struct {
	Store      kv.Store
	ShardCount int
	Format     kv.Format
	// AbridgedZones lists the zones whose changes a read may return without their values.
	AbridgedZones []AbridgedZone
	// MaxBytes is the size from which a read of values or events returns ErrBacklog.
	MaxBytes int
	// MaxMemory is the sum of Event.GetMemorySize from which an Orderer keeps only summaries.
	MaxMemory int
	// RunAll calls task for each index below count, possibly concurrently, and returns when all calls have ended.
	RunAll func(count int, task func(index int))
}

// MakeKey returns the key of a record, or of a suffix below FirstRecord.
func (j Journals) MakeKey(shard kv.ShardID, suffix uint64) kv.Key {
	return kv.MakeShardKey(kv.JournalZone, shard, j.ShardCount, suffix)
}

// ReadValues is kv.Store.Read for any number of keys, of any size. A failed batch costs none of the earlier ones.
func (j Journals) ReadValues(ctx context.Context, keys []kv.Key) ([]kv.ReadResult, error) {
	return j.newBatchReader().readValues(ctx, keys)
}

// batchReader carries the size of a batch, and the bytes that count toward MaxBytes, from one read to the next.
type batchReader struct {
	Journals
	batchSize, totalBytes int
	// recordCount counts the records that visitEvents has listed.
	recordCount int
	// known holds records that need no read.
	known map[kv.Key][]byte
	// fetched is the result of the last fetchRecords, which was for the next fetchedCount locations. fetchesNothing ends those calls.
	fetched        map[kv.Key][]byte
	fetchedCount   int
	fetchesNothing bool
}

func (j Journals) newBatchReader() *batchReader {
	return &batchReader{Journals: j, batchSize: firstBatchSize}
}

func (r *batchReader) readValues(ctx context.Context, keys []kv.Key) (all []kv.ReadResult, err error) {
	for len(all) < len(keys) {
		batch := keys[len(all):min(len(all)+r.batchSize, len(keys))]
		results, err := r.readBatch(ctx, batch)
		if err != nil {
			if len(batch) == 1 || r.Store.Sleep(ctx, batchRetryDelay) != nil {
				return nil, err
			}
			r.batchSize = max(len(batch)/4, 1)
			continue
		}
		batchBytes := 1
		for index := range results {
			batchBytes += len(results[index].Value)
		}
		if r.totalBytes += batchBytes; r.totalBytes > r.MaxBytes {
			return nil, fmt.Errorf("the records exceed the limit of %d bytes: %w", r.MaxBytes, ErrBacklog)
		}
		all, r.batchSize = append(all, results...), min(batchGrowthFactor*r.batchSize, r.getMaxBatchSize(), 1+len(batch)*maxBatchBytes/batchBytes)
	}
	return all, nil
}

func (j Journals) getMaxBatchSize() int {
	return min(max(readsPerShard*j.ShardCount, readBatchSize), maxReadBatchSize)
}

// readBatch is kv.Store.Read with all keys in flight at once.
func (j Journals) readBatch(ctx context.Context, keys []kv.Key) ([]kv.ReadResult, error) {
	if len(keys) == 0 {
		return nil, nil
	} else if len(keys) <= keysPerCall {
		return j.Store.Read(ctx, keys...)
	}
	calls := slices.Collect(slices.Chunk(keys, keysPerCall))
	results, errs := make([][]kv.ReadResult, len(calls)), make([]error, len(calls))
	j.RunAll(len(calls), func(index int) { results[index], errs[index] = j.Store.Read(ctx, calls[index]...) })
	return slices.Concat(results...), cmp.Or(errs...)
}

// Create makes every shard journal its changes, if it does not yet.
func (j Journals) Create(ctx context.Context) (err error) {
	writes, counter := make([]kv.Write, j.ShardCount), makeRingCounter(FirstRecord*recordCapacity, FirstRecord)
	for index := range writes {
		key := j.MakeKey(kv.ShardID(index+1), counterSuffix)
		writes[index] = kv.Write{Kind: kv.WriteCompareAndSwap, Class: kv.ClassSystem, CatalogVersion: kv.AnyCatalog, Key: key, Data: counter}
	}
	for _, result := range j.Store.Write(ctx, writes...) {
		err = cmp.Or(err, result.Err)
	}
	return err
}

// ReadEnds returns the position of the next event of each shard.
func (j Journals) ReadEnds(ctx context.Context) ([]uint64, error) {
	ends, _, err := j.readCounters(ctx)
	return ends, err
}

// readCounters is ReadEnds, and also returns the counter of each shard.
func (j Journals) readCounters(ctx context.Context) ([]uint64, []kv.ReadResult, error) {
	shards, ends, counters := make([]kv.ShardID, j.ShardCount), make([]uint64, j.ShardCount), make([]kv.ReadResult, j.ShardCount)
	for index := range shards {
		shards[index] = kv.ShardID(index + 1)
	}
	return ends, counters, j.readCountersOf(ctx, shards, ends, counters)
}

// readCountersOf sets the elements of ends and counters that belong to shards.
func (j Journals) readCountersOf(ctx context.Context, shards []kv.ShardID, ends []uint64, counters []kv.ReadResult) error {
	keys := make([]kv.Key, len(shards))
	for index, shard := range shards {
		keys[index] = j.MakeKey(shard, counterSuffix)
	}
	// The counters are small, and the moments of one pass should be close together.
	results, err := j.readBatch(ctx, keys)
	if err != nil {
		return fmt.Errorf("read the journals' counters: %w", err)
	}
	for index, shard := range shards {
		end, isValid := parseCounter(results[index].Value)
		if !isValid {
			return fmt.Errorf("counter of shard %d: %w", shard, ErrLost)
		}
		ends[shard-1], counters[shard-1] = end, results[index]
	}
	return nil
}

// Pass is one reading of every counter.
type Pass struct {
	ends     []uint64
	counters []kv.ReadResult
}

// ReadPass returns a Pass that has every acknowledged event.
func (j Journals) ReadPass(ctx context.Context) (*Pass, error) {
	ends, counters, err := j.readCounters(ctx)
	return &Pass{ends, counters}, err
}

// GetEnds returns the position after the events of each journal, by shard ID minus 1.
func (p *Pass) GetEnds() []uint64 { return p.ends }

// CountRecords returns about the number of reads that ReadUnpublished takes.
func (p *Pass) CountRecords(cut *Cut) int {
	count := 0
	for index, end := range p.ends {
		count += int(end/recordCapacity - min(end, cut.Ends[index])/recordCapacity)
	}
	return count
}

// ReadUnpublished returns the events that are not in cut, sorted by CompareEvents: those of pass, and those that cut holds back.
// isCutNewer says that cut was read after pass.
func (j Journals) ReadUnpublished(ctx context.Context, cut *Cut, pass *Pass, isCutNewer bool) ([]Event, error) {
	if !isCutNewer {
		return j.readEvents(ctx, cut, pass.ends, pass.counters)
	}
	ends := slices.Clone(cut.Ends)
	for index, end := range pass.ends {
		ends[index] = max(ends[index], end)
	}
	return j.ReadEvents(ctx, cut, ends)
}

// ReadEvents returns the events before ends that are not in cut, sorted by CompareEvents.
func (j Journals) ReadEvents(ctx context.Context, cut *Cut, ends []uint64) ([]Event, error) {
	_, counters, err := j.readCounters(ctx)
	if err != nil {
		return nil, err
	}
	return j.readEvents(ctx, cut, ends, counters)
}

// readEvents is ReadEvents with counters that have reached ends.
func (j Journals) readEvents(ctx context.Context, cut *Cut, ends []uint64, counters []kv.ReadResult) (events []Event, err error) {
	err = j.newBatchReader().visitEvents(ctx, cut, ends, counters, func(event *Event) error {
		events = append(events, *event)
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(events, CompareEvents)
	return events, nil
}

// VisitEvents passes the events of ReadEvents to visit until that fails, and holds only one batch of records in memory. The
// order depends only on cut and ends, and keeps that of each journal.
func (j Journals) VisitEvents(ctx context.Context, cut *Cut, ends []uint64, visit func(*Event) error) error {
	_, counters, err := j.readCounters(ctx)
	if err != nil {
		return err
	}
	return j.newBatchReader().visitEvents(ctx, cut, ends, counters, visit)
}

// visitEvents is VisitEvents with counters that have reached ends.
func (r *batchReader) visitEvents(ctx context.Context, cut *Cut, ends []uint64, counters []kv.ReadResult, visit func(*Event) error) error {
	locations, err := r.listRecords(cut, ends)
	if err != nil {
		return err
	}
	var events []Event
	for r.recordCount += len(locations); len(locations) > 0; {
		if r.fetchedCount == 0 {
			if err := r.fetchRecords(ctx, locations, counters); err != nil {
				return err
			}
		}
		values, err := r.readRecordsOrCounters(ctx, locations[:r.fetchedCount], counters)
		if err != nil {
			return fmt.Errorf("read the journals: %w", err)
		}
		for index, location := range locations[:len(values)] {
			if events, err = parseRecord(events[:0], values[index], Event{Shard: location.shard, Position: location.number * recordCapacity}); err != nil {
				return fmt.Errorf("shard %d, record %d: %w", location.shard, location.number, err)
			}
			events = slices.DeleteFunc(events, func(event Event) bool { return event.Position >= ends[event.Shard-1] || cut.Includes(&event) })
			for index := range events {
				if err := visit(&events[index]); err != nil {
					return err
				}
			}
		}
		locations, r.fetchedCount = locations[len(values):], r.fetchedCount-len(values)
	}
	return nil
}

type recordLocation struct {
	shard  kv.ShardID
	number uint64
}

// listRecords returns the records that ReadEvents needs.
func (j Journals) listRecords(cut *Cut, ends []uint64) (locations []recordLocation, err error) {
	for _, record := range cut.Held {
		// The last loop has the record in which the cut ends, if that has grown.
		if start := cut.Ends[record.Shard-1]; record.Number < start/recordCapacity || start == ends[record.Shard-1] {
			locations = append(locations, recordLocation{record.Shard, record.Number})
		}
	}
	counts, stepCount := make([]uint64, len(cut.Ends)), uint64(0)
	for index, start := range cut.Ends {
		if ends[index] < start {
			return nil, fmt.Errorf("shard %d ends at position %d, expected at least %d: %w", index+1, ends[index], start, ErrLost)
		} else if ends[index] > start {
			counts[index] = (ends[index]-1)/recordCapacity - start/recordCapacity + 1
			stepCount = max(stepCount, counts[index])
		}
	}
	// Each step takes the same share of every journal. One batch then spreads over the servers, and the events of a transaction are close together.
	for step := range stepCount {
		for index, count := range counts {
			if offset := step * count / stepCount; offset < (step+1)*count/stepCount {
				locations = append(locations, recordLocation{kv.ShardID(index + 1), cut.Ends[index]/recordCapacity + offset})
			}
		}
		if len(locations) > j.MaxBytes/maxCounterSize {
			return nil, fmt.Errorf("more than %d records exceed the limit of %d bytes: %w", len(locations), j.MaxBytes, ErrBacklog)
		}
	}
	return locations, nil
}

// readRecordsOrCounters returns, for the first locations that fill a batch, the record or the counter that holds its events so far.
func (r *batchReader) readRecordsOrCounters(ctx context.Context, locations []recordLocation, counters []kv.ReadResult) (values [][]byte, err error) {
	var ringIndexes, otherIndexes []int
	for index := 0; index < len(locations) && len(ringIndexes)+len(otherIndexes) < r.batchSize; index++ {
		values = append(values, nil)
		counter, number := counters[locations[index].shard-1].Value, locations[index].number
		switch end, _ := parseCounter(counter); {
		case end/recordCapacity == number:
			values[index] = counter
		case r.findKnown(locations[index]) != nil:
			values[index] = r.findKnown(locations[index])
		case mayBeInRing(counter, number):
			ringIndexes = append(ringIndexes, index)
		default:
			otherIndexes = append(otherIndexes, index)
		}
	}
	// A record stays absent only if it does not exist. A read can show a counter before the record of the same log
	// entry, for as long as that entry is not acknowledged.
	for attempt := 0; ; attempt++ {
		if ringIndexes, err = r.readRecords(ctx, locations, ringIndexes, true, values); err != nil {
			return nil, err
		}
		otherIndexes, err = r.readRecords(ctx, locations, append(otherIndexes, ringIndexes...), false, values)
		mayRetry := attempt < 2
		if err != nil || len(otherIndexes) == 0 || !mayRetry {
			return values, err
		}
		ringIndexes, otherIndexes = otherIndexes, nil
		// A short wait is usually enough, and costs no log entry.
		if attempt == 0 {
			err = r.Store.Sleep(ctx, acknowledgementDelay)
		} else {
			err = r.WaitUntilVisible(ctx, r.makeRecordKeys(locations, ringIndexes, false))
		}
		if err != nil {
			return nil, err
		}
	}
}

// makeRecordKeys returns the key of the record at each of the locations with those indexes, in the ring or outside it.
func (j Journals) makeRecordKeys(locations []recordLocation, indexes []int, isInRing bool) (keys []kv.Key) {
	for _, index := range indexes {
		suffix := locations[index].number
		if isInRing {
			suffix = getRingSuffix(suffix)
		}
		keys = append(keys, j.MakeKey(locations[index].shard, suffix))
	}
	return keys
}

// readRecords stores the records that it finds at their indexes of values, and returns the other indexes.
func (r *batchReader) readRecords(
	ctx context.Context, locations []recordLocation, indexes []int, isInRing bool, values [][]byte,
) (absent []int, _ error) {
	results, err := r.readValues(ctx, r.makeRecordKeys(locations, indexes, isInRing))
	for position, result := range results {
		index := indexes[position]
		if result.Value == nil || isInRing && !isRingRecord(result.Value, locations[index].number) {
			absent = append(absent, index)
		} else {
			values[index] = result.Value
		}
	}
	return absent, err
}

// WaitUntilVisible returns once reads show the whole of every log entry, in the shards of keys, of which an
// earlier read has shown a part. It has a write that changes nothing acknowledged after those entries.
func (j Journals) WaitUntilVisible(ctx context.Context, keys []kv.Key) (err error) {
	var writes []kv.Write
	isListed := map[kv.ShardID]bool{}
	for _, key := range keys {
		if shard := key.Shard(j.ShardCount); !isListed[shard] {
			isListed[shard] = true
			writes = append(
				writes,
				kv.Write{Kind: kv.WriteCompareAndSwap, Class: kv.ClassSystem, CatalogVersion: kv.AnyCatalog, Key: j.MakeKey(shard, unusedSuffix)},
			)
		}
	}
	for _, result := range j.Store.Write(ctx, writes...) {
		err = cmp.Or(err, result.Err)
	}
	return err
}

// Trim deletes the records from the positions starts on whose events all precede ends, and returns the positions that it has reached.
func (j Journals) Trim(ctx context.Context, starts, ends []uint64) []uint64 {
	var writes []kv.Write
	reached := slices.Clone(starts)
	for index, start := range starts {
		reached[index] = max(start, min(ends[index], start+maxTrimCount*recordCapacity))
		if first, end := start/recordCapacity, reached[index]/recordCapacity; first < end {
			writes = append(writes, j.newTrim(kv.ShardID(index+1), first, end))
		}
	}
	for index, result := range j.Store.Write(ctx, writes...) {
		if shard := writes[index].Shard; result.Err != nil {
			reached[shard-1] = starts[shard-1]
		}
	}
	return reached
}
