package quorumread

import (
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/coreread"
)

// A Reader keeps the values that it has read in a cell. A later read of such a key still asks three members, under the same rule, but
// names the cached version. A member that holds this version omits its fragment. See journal/cell-lookup-cost.md.

// maxCachedValueSize bounds the copy that each unfinished read holds.
const maxCachedValueSize = 4 << 10

// getCacheScope identifies the history within which a version names one value. A recovery can reuse indexes.
func (r *route) getCacheScope() uint64 { return uint64(r.generation)<<32 | uint64(r.homeEpoch) }

// loadCachedValue is called before the first request of a round. It copies the value, because the cache may evict it during the round.
func (q *Reader) loadCachedValue(r *read) {
	if r.route.generation == 0 {
		return
	}
	if record := q.values.Find(r.key, r.route.getCacheScope()); record != nil {
		r.cachedVersion, r.cachedValue = kv.Index(record.GetStamp()), q.reads.buffers.Append(r.cachedValue[:0], record.GetValue())
	}
}

// deliverCachedHint lets the reads that follow from the hint of a cached value start with r.
func (q *Reader) deliverCachedHint(r *read) {
	if r.cachedVersion != 0 && r.needsHint {
		q.deliverHint(r, kv.GetHint(r.cachedValue))
	}
}

// decodeInCell returns the value of the version that the agreeing members hold.
func (q *Reader) decodeInCell(r *read, agreeing kv.SlotSet) coreread.Decision {
	if r.cachedVersion != 0 && r.replies[agreeing.First()].Version == r.cachedVersion {
		q.counters[CountCachedValues]++
		return coreread.Decision{Action: coreread.Done, Value: r.cachedValue, Version: r.cachedVersion, Holders: agreeing}
	}
	decision := q.decoder.Decode(r.key, &r.replies, agreeing)
	if decision.Value != nil && len(decision.Value) <= maxCachedValueSize {
		q.values.Store(r.key, r.route.getCacheScope(), uint64(decision.Version), decision.Value)
	}
	return decision
}

// FreeCache returns the memory of the cached values, which may be outside the Go heap.
func (q *Reader) FreeCache() { q.values.Free() }
