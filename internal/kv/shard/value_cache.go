package shard

import (
	"bytes"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

const (
	// cacheGenerationSize is half of the memory of a valueCache. It holds a whole shard of a large
	// fleet, which has about 33,000 names.
	cacheGenerationSize = 4 << 20
	// cacheEntryOverhead estimates a table's memory per value.
	cacheEntryOverhead = 28
	// warmKeysPerTick, for all shards of a server together, fills the cache of such a shard within 2 s.
	warmKeysPerTick = 1024
	// maxWarmedKeys is the size of a shard beyond which most of its values would not fit the cache.
	maxWarmedKeys = 100_000
)

// valueCache holds small values that a member has written or fetched as the leader. An update of such a
// value needs no fetch, which saves it a round trip and 4 packets. A value is found only under its
// version, so nothing is ever invalidated. One that is not written during a generation is dropped.
type valueCache struct {
	// tables owns the memory of current and previous, which may be nil.
	tables            *ramtable.Tables
	current, previous *ramtable.Table
	generation        kv.ShardID
	// size is that of current.
	size   int
	sealed []byte
	// warmCursor is the key at which warmCache continues, from hasMissed until isWarm.
	warmCursor        kv.Key
	hasMissed, isWarm bool
}

// get returns nil unless the cache holds that version of key.
func (c *valueCache) get(key kv.Key, version kv.Index) []byte {
	for _, table := range [...]*ramtable.Table{c.current, c.previous} {
		if table == nil {
			break
		}
		if record := table.Get(key); record.Version == version {
			// The checksum rejects a value that was corrupted in RAM.
			value, _ := erasure.Open(key, version, record.Data)
			return bytes.Clone(value)
		}
	}
	return nil
}

func (c *valueCache) contains(key kv.Key) bool {
	return (c.current != nil && c.current.Get(key).HasValue()) || (c.previous != nil && c.previous.Get(key).HasValue())
}

func (c *valueCache) add(key kv.Key, version kv.Index, value []byte) {
	if len(value) == 0 || len(value) > largeWriteSize {
		return
	}
	if c.tables == nil {
		c.tables = ramtable.NewTables()
	}
	if c.current == nil || c.size >= cacheGenerationSize {
		c.generation ^= 1
		c.current, c.previous, c.size = c.tables.Create(c.generation), c.current, 0
	}
	if replaced := c.current.Get(key); replaced.HasValue() {
		c.size -= len(replaced.Data) + cacheEntryOverhead
	}
	c.sealed = erasure.AppendSealed(c.sealed[:0], key, version, value)
	c.size += len(c.sealed) + cacheEntryOverhead
	c.current.Lock()
	defer c.current.Unlock()
	// As a fragment the value goes to the arena for long-lived records.
	c.current.Put(key, kv.Record{Kind: kv.Fragment, Version: version, Data: c.sealed})
}

func (c *valueCache) clear() {
	if c.tables != nil {
		c.tables.Drop(0)
		c.tables.Drop(1)
	}
	*c = valueCache{}
}

// cacheWritten adds the values that w has stored, now that they are committed. It leaves out those
// that the write does not name and that were never read, such as the records of a journal. It leaves an import to
// warmCache, because whole values would add 40% to the memory of a zone that may never be updated.
func (p *writePipeline) cacheWritten(w *write) {
	if isImport(w.Write) {
		p.cache.warmCursor, p.cache.hasMissed, p.cache.isWarm = kv.Key{}, false, false
		return
	}
	if w.Write.Kind == kv.WriteLoad && p.store.table.Len() > maxWarmedKeys {
		return
	}
	for _, change := range w.changes {
		if w.Write.Kind != kv.WriteEvaluate || change.Key == w.Write.Key || p.cache.contains(change.Key) {
			p.cache.add(change.Key, w.index, change.Value)
		}
	}
}

// warmCache fetches the next values of a small shard, once an update has missed the cache. After an
// import, a restart or a change of leader, most names would otherwise pay for a fetch at their next update.
// It waits while the server lacks CPU time.
func (r *fetcher) warmCache() {
	c := r.cache
	if !c.hasMissed || c.isWarm || r.env.hasWarmedCache || r.env.tuning.DisableValueCache || r.store.table.Len() > maxWarmedKeys ||
		r.progress.countCurrent() < kv.GroupSize || lagFactor*r.env.lag > r.env.tuning.getTick()/2 {
		return
	}
	// Without this wait, the batches and their resends would fill the streams to distant sites, and delay the heartbeats.
	if slices.ContainsFunc(r.queue, func(f *fetch) bool { return f.value == nil && len(f.waiting) == 0 }) {
		return
	}
	r.env.hasWarmedCache = true
	count, hedgedCount := 0, len(r.unhedged)
	r.store.server.fail(scanRecords(r.store.disk, r.store.shard, c.warmCursor, kv.MaxKey, func(key kv.Key, _ kv.Record) bool {
		record := r.store.table.Get(key)
		if record.Kind == kv.Fragment && kv.DataFragments*len(record.Data) <= largeWriteSize && !c.contains(key) {
			r.startFetch(key, record.Version)
		}
		c.warmCursor = key
		count++
		return count < warmKeysPerTick
	}))
	// No write waits for these fetches, so they need no hedge.
	r.unhedged = r.unhedged[:hedgedCount]
	// A second generation would only push the first out.
	c.isWarm = count < warmKeysPerTick || c.previous != nil
	r.sendFetches()
}
