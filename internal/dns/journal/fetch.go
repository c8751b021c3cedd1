package journal

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// From minFetchCount records on, a reader asks the leaders for them. That takes a write to each shard, but a few large packets
	// in place of six for each record.
	minFetchCount = 256
	// One step fetches about fetchStepCount records, and from minShardFetchCount to maxShardFetchCount of one shard.
	fetchStepCount     = 32 << 10
	minShardFetchCount = 32
	maxShardFetchCount = 1024
)

// findKnown returns the record at location, or nil if it needs a quorum read.
func (r *batchReader) findKnown(location recordLocation) []byte {
	ringKey := r.MakeKey(location.shard, getRingSuffix(location.number))
	for _, records := range [...]map[kv.Key][]byte{r.known, r.fetched} {
		if value := records[ringKey]; isRingRecord(value, location.number) {
			return value
		} else if value = records[ringKey.WithSuffix(location.number)]; value != nil {
			return value
		}
	}
	return nil
}

// fetchRecords sets r.fetched and r.fetchedCount for some of the first locations. What a leader fails to send is left to quorum reads.
func (r *batchReader) fetchRecords(ctx context.Context, locations []recordLocation, counters []kv.ReadResult) error {
	if r.fetched, r.fetchedCount = nil, len(locations); r.Format < kv.Format4 || r.fetchesNothing {
		return nil
	}
	keys, keyCount := make([][]kv.Key, r.ShardCount), 0
	for index, location := range locations {
		counter, suffix := counters[location.shard-1].Value, location.number
		if end, _ := parseCounter(counter); end/recordCapacity == location.number || r.findKnown(location) != nil {
			continue
		}
		if len(keys[location.shard-1]) == min(max(fetchStepCount/r.ShardCount, minShardFetchCount), maxShardFetchCount) {
			r.fetchedCount = index
			break
		}
		if mayBeInRing(counter, location.number) {
			suffix = getRingSuffix(suffix)
		}
		keys[location.shard-1], keyCount = append(keys[location.shard-1], r.MakeKey(location.shard, suffix)), keyCount+1
	}
	if keyCount < minFetchCount {
		return nil
	}
	var writes []kv.Write
	request := encodeAbridgedZones(r.AbridgedZones)
	for index, shardKeys := range keys {
		if len(shardKeys) > 0 {
			writes = append(writes, kv.Write{Kind: kv.WriteFetch, Shard: kv.ShardID(index + 1), ReadKeys: shardKeys, Data: request, SkipsArbiter: true})
		}
	}
	r.fetched = make(map[kv.Key][]byte, keyCount)
	for _, result := range r.Store.Write(ctx, writes...) {
		for _, record := range kv.ParseJournalTail(result.Output).Records {
			r.fetched[record.Key], r.totalBytes = record.Value, r.totalBytes+len(record.Value)
		}
	}
	if r.fetchesNothing = len(r.fetched) == 0; r.totalBytes > r.MaxBytes {
		return fmt.Errorf("the records exceed the limit of %d bytes: %w", r.MaxBytes, ErrBacklog)
	}
	return nil
}
